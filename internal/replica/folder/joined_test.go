package folder_test

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/folder"
)

func TestAFolderRemembersTheOutpostsThatHaveJoined(t *testing.T) {
	r := new(folder.Replica)
	r.Dir = t.TempDir()
	if sites, err := r.Newcomers(); sites != nil || err != nil {
		t.Fatalf("a new folder has %v, with %v", sites, err)
	}
	saved := []roster.Site{roster.SiteIn(network.Scaled(3, 3), 2)}
	if err := r.SaveNewcomers(saved); err != nil {
		t.Fatal(err)
	}
	if sites, err := r.Newcomers(); err != nil || !reflect.DeepEqual(sites, saved) {
		t.Errorf("it gives back %+v, with %v", sites, err)
	}
}
