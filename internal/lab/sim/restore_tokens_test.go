package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
)

// issueAtFar records a token, and gives a function that says whether it still works.
func (w *World) issueAtFar(id ledger.TokenID, account entry.Account) (works func() bool) {
	leader, _, _ := w.Roles(Far)
	life := leader.Replica.TokenLife()
	leader.Replica.ControlAsync(ledger.Control{IssueToken: &ledger.Token{ID: id, Account: account}}, w.Must)
	w.Sim.Run(200 * ms)
	return func() bool {
		r := w.Leader(Far).Replica
		return !r.Revoked(id) && !r.EndedByRestore(id, life)
	}
}

func TestARestoreKeepsTokensOnlyIfAskedTo(t *testing.T) {
	for _, keep := range []bool{false, true} {
		t.Run(fmt.Sprint("keep=", keep), func(t *testing.T) {
			w := CalmWorld(t)
			holder, gateway, leaked := w.issueAtFar(1, w.RichAccount(Far)), w.issueAtFar(2, 0), w.issueAtFar(3, w.RichAccount(Far))
			backup := w.backUp(Far)
			later := w.issueAtFar(4, w.RichAccount(Far))
			w.destroy(Far)
			w.restore(Far, backup, ledger.Restore{KeepTokens: keep, Revoke: []ledger.TokenID{3}})
			w.recovered(Far)
			w.Require(holder() == keep && gateway() == keep, "with keep %t, the holder's works: %t, and the gateway's: %t", keep, holder(), gateway())
			w.Require(!leaked() && !later(), "with keep %t, the revoked one works: %t, and the unrecorded one: %t", keep, leaked(), later())
			w.Require(w.issueAtFar(5, w.RichAccount(Far))(), "a new token doesn't work")
		})
	}
}

func TestARestoreKeepsNoTokenUnlessItKnowsOfEveryRevocationThatAPeerHeard(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const holder, before, leaked, unheard, link = 11, 13, 15, 17, 10
	for name, c := range map[string]struct {
		named []ledger.TokenID
		kept  bool
	}{
		"it is not named":                   {},
		"another is named":                  {named: []ledger.TokenID{unheard}},
		"it is named":                       {named: []ledger.TokenID{leaked}, kept: true},
		"so is one that no peer heard of":   {named: []ledger.TokenID{unheard, leaked}, kept: true},
		"so is one that the backup has too": {named: []ledger.TokenID{before, leaked}, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			works := map[ledger.TokenID]func() bool{}
			for _, id := range []ledger.TokenID{holder, before, leaked, unheard} {
				works[id] = w.issueAtFar(id, 0)
			}
			w.Must(w.command(Far, ledger.Control{RevokeToken: before}))
			backup := w.backUp(Far)
			w.Must(w.command(Far, ledger.Control{RevokeToken: leaked}))
			w.Must(w.command(Far, ledger.Control{RevokeToken: link}))
			w.pass(3 * lightTime)
			w.Blackout(Far, true)
			w.Must(w.command(Far, ledger.Control{RevokeToken: unheard}))
			for _, home := range []entry.Outpost{Near, Third} {
				w.Leader(home).everywhere((*Machine).CutPower)()
				w.Revive(home)
			}
			// The peers must not forget it for the first restore, so the second names none.
			for i, named := range [][]ledger.TokenID{c.named, nil} {
				w.destroy(Far)
				w.Blackout(Far, false)
				w.restore(Far, backup, ledger.Restore{KeepTokens: true, Revoke: named})
				w.Require(w.command(Far, ledger.Control{IssueToken: &ledger.Token{ID: 19}}) != nil, "a token was issued while the others were in doubt")
				w.recovered(Far)
				w.Require(!works[leaked]() && !works[before](), "a revoked token works after restore %d", i+1)
				w.Require(works[holder]() == (c.kept && i == 0), "after restore %d, the holder's works: %t", i+1, works[holder]())
				w.Require(w.issueAtFar(21, 0)(), "a new token doesn't work")
				w.pass(3 * lightTime)
			}
		})
	}
}

func TestAKeptTokenGivesNoOrdersUntilItIsConfirmed(t *testing.T) {
	const kept = 11
	w := CalmWorld(t)
	w.issueAtFar(kept, 0)
	backup := w.backUp(Far)
	w.destroy(Far)
	w.Blackout(Far, true)
	var own ledger.Token
	w.restore(Far, backup, ledger.Restore{KeepTokens: true, Operator: &own})
	lead := new(time.Minute)
	for _, order := range []ledger.Control{{By: kept, Lead: lead}, {By: kept, RevokeToken: own.ID}} {
		err := w.command(Far, order)
		w.Require(errors.Is(err, ledger.ErrControl), "while the token was in doubt, %+v got %v", order, err)
	}
	w.Must(w.command(Far, ledger.Control{By: own.ID, Lead: lead}))
	w.Blackout(Far, false)
	w.recovered(Far)
	w.Must(w.command(Far, ledger.Control{By: kept, Lead: lead}))
}

// The token was good when the command was let in, and the restore's end overtakes it.
func TestACommandJustBehindTheEndOfItsTokenIsRefused(t *testing.T) {
	const leaked = 11
	w := CalmWorld(t)
	w.issueAtFar(leaked, 0)
	order := ledger.Control{By: leaked, ByLife: new(w.Leader(Far).Replica.TokenLife()), Call: &ledger.Call{Key: "k"}, Lead: new(time.Minute)}
	backup := w.backUp(Far)
	w.Must(w.command(Far, ledger.Control{RevokeToken: leaked}))
	w.pass(3 * lightTime)
	w.destroy(Far)
	w.restore(Far, backup, ledger.Restore{KeepTokens: true})
	w.recovered(Far)
	err := w.command(Far, order)
	w.Require(errors.Is(err, ledger.ErrRevoked), "it got %v", err)
}

// The second backup has an account that the first restore went on without.
func TestLostAccountsLeaveNoNumberOrTokenToOthers(t *testing.T) {
	longtest.Slow(t)
	w := CalmWorld(t)
	open := func() entry.Account {
		receipt, err := w.offer(Far, &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(Far, 0), Key: "next"}}})
		w.Require(err == nil && receipt.Answers[0].Outcome == ledger.Accepted, "the opening got %+v, %v", receipt, err)
		return receipt.Answers[0].Account
	}
	kept := w.issueAtFar(1, w.RichAccount(Far))
	older := w.backUp(Far)
	w.Blackout(Far, true)
	first := open()
	lost := w.issueAtFar(2, first)
	newer := w.backUp(Far)
	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, older, ledger.Restore{Rank: 1, KeepTokens: true})
	w.recovered(Far)
	w.Sim.Run(5 * time.Second)

	w.Blackout(Far, true)
	second := open()
	w.destroy(Far)
	w.Blackout(Far, false)
	w.restore(Far, newer, ledger.Restore{Rank: 2, KeepTokens: true})
	w.recovered(Far)
	w.Sim.Run(5 * time.Second)
	next := open()
	apart := func(a, b entry.Account) bool { return max(a, b)-min(a, b) >= 1_000_000 }
	w.Require(apart(first, second) && apart(second, next) && apart(first, next), "the accounts were numbered %d, %d and %d", first.Number(), second.Number(), next.Number())
	w.Require(kept() && !lost(), "the kept account's token works: %t, and the lost one's: %t", kept(), lost())
}

func TestTokensThatOneRestoreEndedAreNotKeptByTheNext(t *testing.T) {
	w := CalmWorld(t)
	works := w.issueAtFar(11, 0)
	backup := w.backUp(Far)
	for _, keep := range []bool{false, true} {
		w.destroy(Far)
		w.restore(Far, backup, ledger.Restore{KeepTokens: keep})
		w.recovered(Far)
		w.Require(!works(), "the token works after the restore that keeps tokens: %t", keep)
		w.pass(3 * lightTime)
	}
}

// No report leaves far once the first restore is agreed, so only its closing can tell the second what it did.
func TestTokensThatARestoreEndedInTheDarkAreNotKeptByTheNext(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const holder, leaked = 11, 13
	for name, c := range map[string]struct {
		first, second ledger.Restore
		heard, works  bool
	}{
		"it kept none":                       {},
		"it named the token":                 {first: ledger.Restore{KeepTokens: true, Revoke: []ledger.TokenID{holder}}},
		"it missed a revocation":             {first: ledger.Restore{KeepTokens: true}, second: ledger.Restore{Revoke: []ledger.TokenID{leaked}}, heard: true},
		"it kept all, and so does the other": {first: ledger.Restore{KeepTokens: true}, works: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			works := w.issueAtFar(holder, 0)
			backup := w.backUp(Far)
			if c.heard {
				w.Must(w.command(Far, ledger.Control{RevokeToken: leaked}))
				w.pass(3 * lightTime)
			}
			w.destroy(Far)
			w.restore(Far, backup, c.first)
			l := w.inspect(w.Leader(Near))
			w.Await(time.Minute, "near to learn the cut", func() bool { return len(l.Summary().Closings) > 0 })
			for _, link := range w.Net.Links {
				w.links[link.ID()].Weather.Dark = link.From == Far
			}
			w.recovered(Far)
			w.Require(works() == c.works, "after the first restore, the token works: %t", works())
			w.destroy(Far)
			w.Blackout(Far, false)
			c.second.KeepTokens = true
			w.restore(Far, backup, c.second)
			w.recovered(Far)
			w.Require(works() == c.works, "after the second restore, the token works: %t", works())
		})
	}
}

func TestANewerBackupRevivesNoTokenThatAnOlderOnesRestoreEnded(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	// With no times of issue, the ids are the only hint of which token came later.
	for name, c := range map[string]struct {
		later ledger.TokenID
		kept  bool
	}{"the later one can be told": {13, true}, "it can't": {9, false}} {
		t.Run(name, func(t *testing.T) {
			w := CalmWorld(t)
			first := w.issueAtFar(11, 0)
			older := w.backUp(Far)
			later := w.issueAtFar(c.later, 0)
			for i, backup := range []*vfs.MemFS{older, w.backUp(Far)} {
				w.destroy(Far)
				w.restore(Far, backup, ledger.Restore{KeepTokens: true})
				w.recovered(Far)
				w.Require(!later() && first() == (i == 0 || c.kept), "after restore %d, the first works: %t, and the later: %t", i+1, first(), later())
			}
		})
	}
}

// With two tails, one payer waits for a second closing. The first has restored nobody there, and ended no token.
func TestARestoreThatTakesTwoClosingsKeepsItsTokens(t *testing.T) {
	longtest.Slow(t)
	const holder, leaked = 11, 13
	w := CalmWorld(t)
	for _, home := range payers {
		for _, id := range []ledger.TokenID{holder, leaked} {
			w.Must(w.command(home, ledger.Control{IssueToken: &ledger.Token{ID: id}}))
		}
	}
	s := w.payWages(payers...)
	s.spend(false)
	s.lose(payers...)
	for _, home := range payers {
		s.restore(home, s.disks[home], ledger.Restore{KeepTokens: true, Revoke: []ledger.TokenID{leaked}})
	}
	s.requirePaidOnce()
	for _, home := range payers {
		r := s.Leader(home).Replica
		s.Require(len(s.inspect(s.Leader(home)).Summary().Closings) == 2, "one closing was enough")
		s.Require(!r.Revoked(holder) && !r.EndedByRestore(holder, 0) && r.Revoked(leaked), "outpost %d has ended other tokens than the one that was named", home)
	}
}
