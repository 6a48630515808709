package ledger_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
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
			e, salvaged, dead := newOutpost(t, earth), newOutpost(t, mars), newOutpost(t, mars)
			salvaged.pay(account(mars, 1), account(earth, 1), 1)
			dead.pay(account(mars, 1), account(earth, 1), 2)
			salvaged.tick(time.Second)
			dead.tick(time.Second)
			move := func(m closing.Move) { must(t, e.control(ledger.Control{Move: &m})) }
			outposts := len(e.Summary().Usable)
			decided := closing.Closing{ID: 1, Needs: make([]closing.Prefix, outposts)}
			contradict := func() {
				e.step(salvaged.entries(accountsEach + 1))
				e.step(dead.entries(accountsEach + 1))
			}
			if c.early {
				contradict()
			}
			if c.recovering {
				must(t, e.control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
				decided.Cuts = append(decided.Cuts, closing.Cut{Stream: earth, Count: accountsEach, Opens: 7})
			} else {
				lives := make([]entry.Incarnation, outposts)
				lives[mars] = 8
				move(closing.Move{Promise: &closing.Call{Ballot: closing.Ballot{Round: 1, Life: 8, Closer: mars}, Lives: lives}})
			}
			if c.cut {
				decided.Cuts = append(decided.Cuts, closing.Cut{Stream: mars, Count: accountsEach + 1, Opens: 8})
			}
			if c.early {
				e.tick(time.Second)
			} else {
				contradict()
			}
			want(t, "the fork during the closing", e.Summary().Fork, "")
			e.crash()

			move(closing.Move{Learn: &decided})
			e.tick(time.Second)
			want(t, "whether a fork is laid to Mars", strings.Contains(e.Summary().Fork, "mars"), !c.cut)
		})
	}
}

func TestTokensThatARestoreEndedStayEndedAfterABranchIsGivenUp(t *testing.T) {
	e := newOutpost(t, earth)
	e.cutMars(accountsEach, 8)
	must(t, e.control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	must(t, e.control(ledger.Control{Move: &closing.Move{Lineage: e.Summary().Lineage.ID(), Forget: 9}}))
	e.untilSnapshot()
	e.crash()
	want(t, "the closings known", len(e.Summary().Lineage), 0)
	want(t, "the life that new tokens carry", e.TokenLife(), 7)
	want(t, "whether an earlier token has ended", e.EndedByRestore(1, 0), true)
}
