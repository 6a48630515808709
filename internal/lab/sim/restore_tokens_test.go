package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
)

// issueAtFar records a token, and gives a function that says whether it still works.
func (w *world) issueAtFar(id ledger.TokenID, account entry.Account) (works func() bool) {
	leader, _, _ := w.roles(far)
	life := leader.replica.TokenLife()
	leader.replica.ControlAsync(ledger.Control{IssueToken: &ledger.Token{ID: id, Account: account}}, w.must)
	w.sim.Run(200 * ms)
	return func() bool {
		r := w.leader(far).replica
		return !r.Revoked(id) && !r.EndedByRestore(id, life)
	}
}

func TestARestoreKeepsTokensOnlyIfAskedTo(t *testing.T) {
	for _, keep := range []bool{false, true} {
		t.Run(fmt.Sprint("keep=", keep), func(t *testing.T) {
			w := calmWorld(t)
			holder, gateway, leaked := w.issueAtFar(1, w.richAccount(far)), w.issueAtFar(2, 0), w.issueAtFar(3, w.richAccount(far))
			backup := w.backUp(far)
			later := w.issueAtFar(4, w.richAccount(far))
			w.destroy(far)
			w.restore(far, backup, ledger.Restore{KeepTokens: keep, Revoke: []ledger.TokenID{3}})
			w.recovered(far)
			w.require(holder() == keep && gateway() == keep, "with keep %t, the holder's works: %t, and the gateway's: %t", keep, holder(), gateway())
			w.require(!leaked() && !later(), "with keep %t, the revoked one works: %t, and the unrecorded one: %t", keep, leaked(), later())
			w.require(w.issueAtFar(5, w.richAccount(far))(), "a new token doesn't work")
		})
	}
}

func TestARestoreKeepsNoTokenUnlessItKnowsOfEveryRevocationThatAPeerHeard(t *testing.T) {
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
			w := calmWorld(t)
			works := map[ledger.TokenID]func() bool{}
			for _, id := range []ledger.TokenID{holder, before, leaked, unheard} {
				works[id] = w.issueAtFar(id, 0)
			}
			w.must(w.command(far, ledger.Control{RevokeToken: before}))
			backup := w.backUp(far)
			w.must(w.command(far, ledger.Control{RevokeToken: leaked}))
			w.must(w.command(far, ledger.Control{RevokeToken: link}))
			w.pass(3 * lightTime)
			w.blackout(far, true)
			w.must(w.command(far, ledger.Control{RevokeToken: unheard}))
			for _, home := range []entry.Outpost{near, third} {
				w.leader(home).everywhere((*machine).cutPower)()
				w.revive(home)
			}
			// The peers must not forget it for the first restore, so the second names none.
			for i, named := range [][]ledger.TokenID{c.named, nil} {
				w.destroy(far)
				w.blackout(far, false)
				w.restore(far, backup, ledger.Restore{KeepTokens: true, Revoke: named})
				w.require(w.command(far, ledger.Control{IssueToken: &ledger.Token{ID: 19}}) != nil, "a token was issued while the others were in doubt")
				w.recovered(far)
				w.require(!works[leaked]() && !works[before](), "a revoked token works after restore %d", i+1)
				w.require(works[holder]() == (c.kept && i == 0), "after restore %d, the holder's works: %t", i+1, works[holder]())
				w.require(w.issueAtFar(21, 0)(), "a new token doesn't work")
				w.pass(3 * lightTime)
			}
		})
	}
}

func TestAKeptTokenGivesNoOrdersUntilItIsConfirmed(t *testing.T) {
	const kept = 11
	w := calmWorld(t)
	w.issueAtFar(kept, 0)
	backup := w.backUp(far)
	w.destroy(far)
	w.blackout(far, true)
	var own ledger.Token
	w.restore(far, backup, ledger.Restore{KeepTokens: true, Operator: &own})
	lead := new(time.Minute)
	for _, order := range []ledger.Control{{By: kept, Lead: lead}, {By: kept, RevokeToken: own.ID}} {
		err := w.command(far, order)
		w.require(errors.Is(err, ledger.ErrControl), "while the token was in doubt, %+v got %v", order, err)
	}
	w.must(w.command(far, ledger.Control{By: own.ID, Lead: lead}))
	w.blackout(far, false)
	w.recovered(far)
	w.must(w.command(far, ledger.Control{By: kept, Lead: lead}))
}

// The token was good when the command was let in, and the restore's end overtakes it.
func TestACommandJustBehindTheEndOfItsTokenIsRefused(t *testing.T) {
	const leaked = 11
	w := calmWorld(t)
	w.issueAtFar(leaked, 0)
	order := ledger.Control{By: leaked, ByLife: new(w.leader(far).replica.TokenLife()), Call: &ledger.Call{Key: "k"}, Lead: new(time.Minute)}
	backup := w.backUp(far)
	w.must(w.command(far, ledger.Control{RevokeToken: leaked}))
	w.pass(3 * lightTime)
	w.destroy(far)
	w.restore(far, backup, ledger.Restore{KeepTokens: true})
	w.recovered(far)
	err := w.command(far, order)
	w.require(errors.Is(err, ledger.ErrRevoked), "it got %v", err)
}

// The second backup has an account that the first restore went on without.
func TestLostAccountsLeaveNoNumberOrTokenToOthers(t *testing.T) {
	w := calmWorld(t)
	open := func() entry.Account {
		receipt, err := w.offer(far, &ledger.Batch{Requests: []ledger.Request{{Kind: entry.Open, To: entry.NewAccount(far, 0), Key: "next"}}})
		w.require(err == nil && receipt.Answers[0].Outcome == ledger.Accepted, "the opening got %+v, %v", receipt, err)
		return receipt.Answers[0].Account
	}
	kept := w.issueAtFar(1, w.richAccount(far))
	older := w.backUp(far)
	w.blackout(far, true)
	first := open()
	lost := w.issueAtFar(2, first)
	newer := w.backUp(far)
	w.destroy(far)
	w.blackout(far, false)
	w.restore(far, older, ledger.Restore{Rank: 1, KeepTokens: true})
	w.recovered(far)
	w.sim.Run(5 * time.Second)

	w.blackout(far, true)
	second := open()
	w.destroy(far)
	w.blackout(far, false)
	w.restore(far, newer, ledger.Restore{Rank: 2, KeepTokens: true})
	w.recovered(far)
	w.sim.Run(5 * time.Second)
	next := open()
	apart := func(a, b entry.Account) bool { return max(a, b)-min(a, b) >= 1_000_000 }
	w.require(apart(first, second) && apart(second, next) && apart(first, next), "the accounts were numbered %d, %d and %d", first.Number(), second.Number(), next.Number())
	w.require(kept() && !lost(), "the kept account's token works: %t, and the lost one's: %t", kept(), lost())
}

func TestTokensThatOneRestoreEndedAreNotKeptByTheNext(t *testing.T) {
	w := calmWorld(t)
	works := w.issueAtFar(11, 0)
	backup := w.backUp(far)
	for _, keep := range []bool{false, true} {
		w.destroy(far)
		w.restore(far, backup, ledger.Restore{KeepTokens: keep})
		w.recovered(far)
		w.require(!works(), "the token works after the restore that keeps tokens: %t", keep)
		w.pass(3 * lightTime)
	}
}

// No report leaves far once the first restore is agreed, so only its closing can tell the second what it did.
func TestTokensThatARestoreEndedInTheDarkAreNotKeptByTheNext(t *testing.T) {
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
			w := calmWorld(t)
			works := w.issueAtFar(holder, 0)
			backup := w.backUp(far)
			if c.heard {
				w.must(w.command(far, ledger.Control{RevokeToken: leaked}))
				w.pass(3 * lightTime)
			}
			w.destroy(far)
			w.restore(far, backup, c.first)
			l := w.inspect(w.leader(near))
			w.await(time.Minute, "near to learn the cut", func() bool { return len(l.Summary().Lineage) > 0 })
			for _, link := range w.net.Links {
				w.links[link.ID()].Weather.Dark = link.From == far
			}
			w.recovered(far)
			w.require(works() == c.works, "after the first restore, the token works: %t", works())
			w.destroy(far)
			w.blackout(far, false)
			c.second.KeepTokens = true
			w.restore(far, backup, c.second)
			w.recovered(far)
			w.require(works() == c.works, "after the second restore, the token works: %t", works())
		})
	}
}

func TestANewerBackupRevivesNoTokenThatAnOlderOnesRestoreEnded(t *testing.T) {
	t.Parallel()
	// With no times of issue, the ids are the only hint of which token came later.
	for name, c := range map[string]struct {
		later ledger.TokenID
		kept  bool
	}{"the later one can be told": {13, true}, "it can't": {9, false}} {
		t.Run(name, func(t *testing.T) {
			w := calmWorld(t)
			first := w.issueAtFar(11, 0)
			older := w.backUp(far)
			later := w.issueAtFar(c.later, 0)
			for i, backup := range []*vfs.MemFS{older, w.backUp(far)} {
				w.destroy(far)
				w.restore(far, backup, ledger.Restore{KeepTokens: true})
				w.recovered(far)
				w.require(!later() && first() == (i == 0 || c.kept), "after restore %d, the first works: %t, and the later: %t", i+1, first(), later())
			}
		})
	}
}

// With two tails, one payer waits for a second closing. The first has restored nobody there, and ended no token.
func TestARestoreThatTakesTwoClosingsKeepsItsTokens(t *testing.T) {
	const holder, leaked = 11, 13
	w := calmWorld(t)
	for _, home := range payers {
		for _, id := range []ledger.TokenID{holder, leaked} {
			w.must(w.command(home, ledger.Control{IssueToken: &ledger.Token{ID: id}}))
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
		r := s.leader(home).replica
		s.require(len(s.inspect(s.leader(home)).Summary().Lineage) == 2, "one closing was enough")
		s.require(!r.Revoked(holder) && !r.EndedByRestore(holder, 0) && r.Revoked(leaked), "outpost %d has ended other tokens than the one that was named", home)
	}
}
