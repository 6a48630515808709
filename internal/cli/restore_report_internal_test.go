package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/folder"
)

func TestARestoreNamesACopyWhereItHasMovedIt(t *testing.T) {
	data := filepath.Join(t.TempDir(), folder.DataFolder)
	report := &restoreReport{ToCompare: []string{"vault", data}}
	report.followSetAside(data, data+".old")
	if want := []string{"vault", data + ".old"}; !slices.Equal(report.ToCompare, want) {
		t.Errorf("it says to compare %q, want %q", report.ToCompare, want)
	}
}

func TestARestoreOffersNoComparisonWithPeers(t *testing.T) {
	dir := t.TempDir()
	r := &folder.Replica{Dir: dir, DataDir: filepath.Join(dir, folder.DataFolder), Network: &network.Network{Outposts: []network.Outpost{{Name: "mars"}}}}
	report := newRestoreReport(r, new(folder.Copies), copies.Choice{Earlier: []string{folder.PeersName, "late"}})
	if want := []string{"late"}; !slices.Equal(report.ToCompare, want) {
		t.Errorf("it says to compare %q, want %q", report.ToCompare, want)
	}
}
