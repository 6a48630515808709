package replica

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/status"
)

// unheard is links that have listened for so long, and have heard nobody.
type unheard time.Duration

func (u unheard) Status() link.Status { return link.Status{Listened: time.Duration(u)} }

func TestALeaversSilenceCountsOnlyWhileThisReplicaListens(t *testing.T) {
	const home, leaver = 0, 1
	p := &outlook.RosterProgress{Net: &network.Network{Outposts: make([]network.Outpost, 2)}, Summary: &ledger.Summary{}, Statuses: make([]status.Outpost, 2)}
	p.Roster.Members, p.Statuses[home].Roster.Gone = make([]roster.Member, 2), 1<<leaver
	p.Roster.Note(roster.Event{Motion: entry.Motion{Act: entry.Last, Of: leaver}, Stream: leaver, Number: 1, Stamp: 1})
	for listened, closes := range map[time.Duration]bool{time.Minute: false, 2 * leaverSilence: true} {
		if c := (&registrar{links: unheard(listened)}).nextForOthers(p); (c != nil) != closes {
			t.Errorf("after %v, the member's command is %+v", listened, c)
		}
	}
}
