package replica

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
)

func TestAFolderRemembersTheMovesThatABackupLacks(t *testing.T) {
	c := Config{Network: network.Scaled(2, 1)}
	backup, err := roster.Of(c.Network.Names())
	if err != nil {
		t.Fatal(err)
	}
	backup.Adopt(roster.Site{Slot: 2, Member: roster.Member{Name: "vesta", Incarnation: 7}, Edition: 1})
	backup.Note(roster.Event{Motion: entry.Motion{Act: entry.Join, Of: 2}})
	now, moves := backup, []roster.Site{backup.Site(2), backup.Site(1)}
	for i := range moves {
		moves[i].Edition, moves[i].Receiver = 5, "elsewhere"
		now.Adopt(moves[i])
	}
	startAndFollow := func(r roster.Roster) {
		n := &newcomers{saved: c.Newcomers, save: func(sites []roster.Site) error { c.Newcomers = sites; return nil }}
		n.follow(&ledger.Summary{Roster: r})
	}
	startAndFollow(now)
	startAndFollow(backup)
	if got := forgotten(c.recalled(), &backup); !reflect.DeepEqual(got, moves) {
		t.Errorf("the restored outpost adopts %+v, want %+v", got, moves)
	}
	if got := forgotten(c.recalled(), &now); len(got) > 0 {
		t.Errorf("it adopts %+v again", got)
	}
}

func TestARestoreAsksANewcomerThatTheFileHasAsRetired(t *testing.T) {
	c := Config{Network: network.Scaled(2, 1)}
	backup, err := roster.Of(c.Network.Names())
	if err != nil {
		t.Fatal(err)
	}
	c.Network.Outposts = append(c.Network.Outposts, network.Outpost{Name: "vesta", Incarnation: 7, Edition: network.Retired})
	for _, site := range forgotten(c.recalled(), &backup) {
		backup.Adopt(site)
	}
	if len(backup.Members) != 3 || backup.Retired() != 0 {
		t.Errorf("its closing would leave the newcomer out, with the roster %+v", backup)
	}
	moved := backup.Site(2)
	moved.Edition, moved.Links = 5, []network.Link{{From: 0, To: 2}}
	backup.Adopt(moved)
	if _, linked := backup.Over(c.Network, 0).Link(moved.Links[0].ID()); !linked {
		t.Error("a move gives it no link")
	}
}
