package recovery_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// Earth holds the tail of Mars's last disk, and then gets late datagrams with what Mars committed in its place.
func TestAContradictionDuringAClosingIsAForkOnlyIfItsStreamIsNotCut(t *testing.T) {
	for name, c := range map[string]struct{ recovering, cut, early bool }{
		"at a survivor":                    {cut: true},
		"at a restored outpost":            {recovering: true, cut: true},
		"just before a survivor's promise": {cut: true, early: true},
		"just before the promise, uncut":   {early: true},
		"at a survivor, uncut":             {},
		"at a restored outpost, and uncut": {recovering: true},
	} {
		t.Run(name, func(t *testing.T) {
			e, salvaged, dead := NewOutpost(t, Earth), NewOutpost(t, Mars), NewOutpost(t, Mars)
			salvaged.Pay(Account(Mars, 1), Account(Earth, 1), 1)
			dead.Pay(Account(Mars, 1), Account(Earth, 1), 2)
			salvaged.Tick(time.Second)
			dead.Tick(time.Second)
			move := func(m closing.Move) { Must(t, e.Control(ledger.Control{Move: &m})) }
			outposts := len(e.Summary().Usable)
			decided := closing.Closing{ID: 1, Needs: make([]closing.Prefix, outposts)}
			contradict := func() {
				e.Step(salvaged.Entries(AccountsEach + 1))
				e.Step(dead.Entries(AccountsEach + 1))
			}
			if c.early {
				contradict()
			}
			if c.recovering {
				Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
				decided.Cuts = append(decided.Cuts, closing.Cut{Stream: Earth, Count: AccountsEach, Opens: 7})
			} else {
				lives := make([]entry.Incarnation, outposts)
				lives[Mars] = 8
				move(closing.Move{Promise: &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 8, Closer: Mars}, Lives: lives}})
			}
			if c.cut {
				decided.Cuts = append(decided.Cuts, closing.Cut{Stream: Mars, Count: AccountsEach + 1, Opens: 8})
			}
			if c.early {
				e.Tick(time.Second)
			} else {
				contradict()
			}
			Want(t, "the fork during the closing", e.Summary().Fork, "")
			e.Crash()

			move(closing.Move{Learn: &decided})
			e.Tick(time.Second)
			Want(t, "whether a fork is laid to Mars", strings.Contains(e.Summary().Fork, "mars"), !c.cut)
		})
	}
}

func TestTokensThatARestoreEndedStayEndedAfterABranchIsGivenUp(t *testing.T) {
	e := NewOutpost(t, Earth)
	e.CutMars(AccountsEach, 8)
	Must(t, e.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	Must(t, e.Control(ledger.Control{Move: &closing.Move{LastClosing: e.Summary().Closings.ID(), Forget: 9}}))
	e.UntilSnapshot()
	e.Crash()
	Want(t, "the closings known", len(e.Summary().Closings), 0)
	Want(t, "the life that new tokens carry", e.TokenLife(), 7)
	Want(t, "whether an earlier token has ended", e.EndedByRestore(1, 0), true)
}
