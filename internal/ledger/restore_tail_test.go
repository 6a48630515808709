package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
)

// Mars's last disk is of format 2. It has one committed payment, and a tail of three, of which the last spends a credit from Earth.
func TestWhatBecomesOfALastDisksTail(t *testing.T) {
	const committed, life = accountsEach + 1, 7
	for name, c := range map[string]struct {
		// back counts the entries of the tail that the peers have.
		back       entry.Number
		creditLost bool
		// overtaken means that the third release opened another life first.
		overtaken      bool
		remade, covers entry.Number
	}{
		"all of it is made again":       {remade: 3},
		"the peers have its start":      {back: 1, remade: 2},
		"the peers have all of it":      {back: 3},
		"the credit is lost with Earth": {creditLost: true, remade: 3, covers: 1},
		"another life was opened first": {overtaken: true, remade: 3},
	} {
		t.Run(name, func(t *testing.T) {
			e, o := newOutpost(t, earth), newOutpost(t, mars)
			e.format, o.format = ledger.Format2, ledger.Format2
			e.pay(account(earth, 1), account(mars, 2), opening)
			others := []*outpost{e, newOutpost(t, ceres)}
			for _, each := range append(others, o) {
				each.tick(time.Second)
			}
			o.hear(others...)
			o.pay(account(mars, 1), account(earth, 1), 1)
			o.commit(ledger.TailMark(), nil)
			var tail []ledger.Request
			for i, amount := range []entry.Amount{2, 3, 2 * (opening - 5)} {
				tail = append(tail, ledger.Request{From: account(mars, 2), To: account(earth, 1), Amount: amount, Key: o.newKey()})
				want(t, "the tail's number", o.request(tail[i]).Number, committed+1+entry.Number(i))
			}
			o.untilSnapshot()
			want(t, "the format after the mark", o.Format(), ledger.Format2)
			var back ledger.Step
			if c.back > 0 {
				piece, err := o.Summary().View.Piece(mars, committed+1, committed+c.back, true)
				must(t, err)
				back.Pieces = append(back.Pieces, piece)
			}

			o.format = ledger.NewestFormat
			must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
			want(t, "the entries that peers may see", o.Summary().View.Count(mars), committed)
			o.step(back)
			o.untilSnapshot()
			o.crash()
			floor := entry.Stamp(o.clock)
			learn := func(opens entry.Incarnation) {
				cuts := []closing.Cut{{Stream: mars, Count: committed + c.back, Opens: opens, Floor: floor}}
				for _, s := range []entry.Outpost{earth, ceres} {
					if cuts = append(cuts, closing.Cut{Stream: s, Count: accountsEach, Opens: opens, Floor: floor}); s == earth && !c.creditLost {
						cuts[1].Count++
					}
				}
				decided := &closing.Closing{ID: uint64(opens)<<1 | 1, Cuts: cuts, Needs: make([]closing.Prefix, 3), Shown: floor}
				must(t, o.control(ledger.Control{Move: &closing.Move{Lineage: o.Summary().Lineage.ID(), Learn: decided}}))
			}
			if c.overtaken {
				learn(life + 1)
			}
			learn(life)
			o.tick(time.Second)
			want(t, "the entries", o.Summary().View.Count(mars), committed+c.back+c.remade+c.covers)
			want(t, "what is owed", o.Summary().Owed, entry.Amount(c.covers)*(opening-5))
			for i, r := range tail {
				found, err := o.PaymentByKey(r.From, r.Key)
				kept := entry.Number(i) < c.back+c.remade
				want(t, "whether a key is kept", err == nil && found.Row.Amount == r.Amount, kept)
				want(t, "whether it has a new id", found.Row.Incarnation == life, kept && entry.Number(i) >= c.back)
			}
		})
	}
}

// remadeAfter restores a last disk whose one payment an earlier closing, with that ID, has called lost. Its cut has only the
// fields that the third release stores. It gives the number of payments that are made again.
func remadeAfter(t *testing.T, earlier uint64) entry.Number {
	const life = 7
	o := newOutpost(t, mars)
	o.tick(time.Second)
	o.commit(ledger.TailMark(), nil)
	id := entry.ID{Stream: mars, Number: o.pay(account(mars, 1), account(mars, 2), 1).Number}
	must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
	for i, opens := range []entry.Incarnation{life + 1, life} {
		cuts := []closing.Cut{{Stream: mars, Count: accountsEach, Opens: opens, Floor: entry.Stamp(o.clock)}}
		decided := &closing.Closing{ID: earlier << i, Cuts: cuts, Needs: make([]closing.Prefix, 3)}
		must(t, o.control(ledger.Control{Move: &closing.Move{Lineage: o.Summary().Lineage.ID(), Learn: decided}}))
		want(t, "whether the id is lost", o.Summary().Lineage.Lost(id), true)
	}
	o.tick(time.Second)
	o.tick(time.Second)
	return o.Count(mars) - accountsEach
}

func TestATailBringsBackNothingThatARestoreDuringAnUpgradeCalledLost(t *testing.T) {
	want(t, "the lost payments that are made again", remadeAfter(t, 2), 0)
}

func TestKnownIssueATailBringsBackWhatTheThirdReleasesRestoreCalledLost(t *testing.T) {
	remade := remadeAfter(t, 1)
	knowntest.ExpectFailure(t, remade == 0, "%d lost payments were made again", remade)
}
