package backup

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
	report := &Report{ToCompare: []string{"vault", data}}
	report.FollowSetAside(data, data+".old")
	if want := []string{"vault", data + ".old"}; !slices.Equal(report.ToCompare, want) {
		t.Errorf("it says to compare %q, want %q", report.ToCompare, want)
	}
}

func TestARestoreOffersNoComparisonWithPeers(t *testing.T) {
	dir := t.TempDir()
	r := &folder.Replica{Dir: dir, DataDir: filepath.Join(dir, folder.DataFolder), Network: &network.Network{Outposts: []network.Outpost{{Name: "mars"}}}}
	report := newReport(r, new(folder.Copies), copies.Choice{Earlier: []string{folder.PeersName, "late"}})
	if want := []string{"late"}; !slices.Equal(report.ToCompare, want) {
		t.Errorf("it says to compare %q, want %q", report.ToCompare, want)
	}
}
