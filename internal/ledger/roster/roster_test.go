package roster_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/roster"
)

func TestNoNameIsUsedTwiceAndNoSlotPassesTheLimit(t *testing.T) {
	var names []string
	for slot := range entry.MaxOutposts {
		names = append(names, fmt.Sprint("post-", slot))
	}
	_, err := roster.Of(names)
	Must(t, err)
	for want, names := range map[string][]string{"at most 64": append(names, "extra"), "has been used": {"earth", "mars", "earth"}} {
		if _, err := roster.Of(names); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFileThatDisagreesIsToldHow(t *testing.T) {
	r, err := roster.Of([]string{"earth", "mars", "ceres"})
	Must(t, err)
	Must(t, r.Check([]string{"earth", "mars", "ceres"}))
	for listed, want := range map[string]string{
		"earth mars ceres vesta": "vesta is not a member",
		"earth ares ceres":       "ares is not a member",
		"earth mars":             "ceres is missing",
		"earth ceres":            "mars is missing",
		"earth ceres mars":       "outpost 2 is mars, not ceres",
	} {
		if err := r.Check(strings.Fields(listed)); !strings.Contains(fmt.Sprint(err), want+"; list earth, mars, ceres") {
			t.Errorf("%s: got %v, want %q", listed, err, want)
		}
	}
}

func rosterOf(o *Outpost) (names string) {
	roster.Part.Read(o, func(r *roster.Roster) { names = strings.Join(r.Names(), " ") })
	return names
}

func TestTheRosterBeginsWithFormat5AndLasts(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format4
	o.Step(ledger.Step{})
	Want(t, "in format 4", rosterOf(o), "")
	o.Writes = ledger.Format5
	o.Step(ledger.Step{})
	Want(t, "in format 5", rosterOf(o), "earth mars ceres")
	o.UntilSnapshot()
	o.Crash()
	Want(t, "after a snapshot", rosterOf(o), "earth mars ceres")
}

func TestANewNetworkHasItsRosterFromTheGenesis(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Founded = ledger.Format5
	o.Crash()
	Want(t, "the roster", rosterOf(o), "earth mars ceres")
}
