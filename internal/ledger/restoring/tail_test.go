package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/recovery"
)

// Mars's last disk is of format 2. It has one committed payment, and a tail of three, of which the last spends a credit from Earth.
func TestWhatBecomesOfALastDisksTail(t *testing.T) {
	const committed, life = AccountsEach + 1, 7
	for name, c := range map[string]struct {
		// back counts the entries of the tail that the peers have.
		back       entry.Number
		creditLost bool
		// overtaken means that the third release opened another life first.
		overtaken bool
		// snapshot means that the disk is of format 4, and that a snapshot is cut as its tail is replayed.
		snapshot       bool
		remade, covers entry.Number
	}{
		"all of it is made again":       {remade: 3},
		"the peers have its start":      {back: 1, remade: 2},
		"the peers have all of it":      {back: 3},
		"the credit is lost with Earth": {creditLost: true, remade: 3, covers: 1},
		"another life was opened first": {overtaken: true, remade: 3},
		"a snapshot has the tail":       {snapshot: true, back: 1, remade: 2},
	} {
		t.Run(name, func(t *testing.T) {
			e, o := NewOutpost(t, Earth), NewOutpost(t, Mars)
			format := ledger.Format2
			if c.snapshot {
				format = ledger.Format5
			}
			e.Writes, o.Writes = format, format
			e.Pay(Account(Earth, 1), Account(Mars, 2), OpeningBalance)
			others := []*Outpost{e, NewOutpost(t, Ceres)}
			for _, each := range append(others, o) {
				each.Tick(time.Second)
			}
			o.Hear(others...)
			o.Pay(Account(Mars, 1), Account(Earth, 1), 1)
			o.Commit(ledger.TailMark(), nil)
			var tail []ledger.Request
			for i, amount := range []entry.Amount{2, 3, 2 * (OpeningBalance - 5)} {
				tail = append(tail, ledger.Request{From: Account(Mars, 2), To: Account(Earth, 1), Amount: amount, Key: o.NewKey()})
				Want(t, "the tail's number", o.Request(tail[i]).Number, committed+1+entry.Number(i))
			}
			if o.Tick(time.Second); c.snapshot {
				o.UntilSnapshot()
				o.Crash()
			}
			Want(t, "the format after the mark", o.Format(), format)
			var back ledger.Step
			if c.back > 0 {
				piece, err := o.Summary().View.Piece(Mars, committed+1, committed+c.back, true)
				Must(t, err)
				back.Pieces = append(back.Pieces, piece)
			}

			o.Writes = ledger.NewestFormat
			Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life}}))
			Want(t, "the entries that peers may see", o.Summary().View.Count(Mars), committed)
			o.Step(back)
			o.UntilSnapshot()
			o.Crash()
			floor := entry.Stamp(o.Clock)
			learn := func(opens entry.Incarnation) {
				cuts := []closing.Cut{{Stream: Mars, Count: committed + c.back, Opens: opens, Floor: floor}}
				for _, s := range []entry.Outpost{Earth, Ceres} {
					if cuts = append(cuts, closing.Cut{Stream: s, Count: AccountsEach, Opens: opens, Floor: floor}); s == Earth && !c.creditLost {
						cuts[1].Count++
					}
				}
				decided := &closing.Closing{ID: uint64(opens)<<1 | 1, Cuts: cuts, Needs: make([]closing.Prefix, 3), Shown: floor}
				Must(t, o.Control(ledger.Control{Move: &closing.Move{LastClosing: o.Summary().Closings.ID(), Learn: decided}}))
			}
			if c.overtaken {
				learn(life + 1)
			}
			learn(life)
			o.Tick(time.Second)
			Want(t, "the entries", o.Summary().View.Count(Mars), committed+c.back+c.remade+c.covers)
			Want(t, "what is owed", o.Summary().Owed, entry.Amount(c.covers)*(OpeningBalance-5))
			for i, r := range tail {
				found, err := o.PaymentByKey(r.From, r.Key)
				kept := entry.Number(i) < c.back+c.remade
				Want(t, "whether a key is kept", err == nil && found.Row.Amount == r.Amount, kept)
				Want(t, "whether it has a new id", found.Row.Incarnation == life, kept && entry.Number(i) >= c.back)
			}
		})
	}
}

// remadeAfter restores a last disk whose one payment an earlier closing, with that ID, has called lost. Its cut has only the
// fields that the third release stores. It gives the number of payments that are made again, unless the restore stops.
// The restore is started with each ruling in turn, and the earlier closing is learned after the first.
func remadeAfter(t *testing.T, earlier uint64, rulings ...recovery.Ruling) (remade entry.Number, stopped bool) {
	o := NewOutpost(t, Mars)
	o.Tick(time.Second)
	o.Commit(ledger.TailMark(), nil)
	id := entry.ID{Stream: Mars, Number: o.Pay(Account(Mars, 1), Account(Mars, 2), 1).Number}
	learn := func(closingID uint64, opens entry.Incarnation) {
		cuts := []closing.Cut{{Stream: Mars, Count: AccountsEach, Opens: opens, Floor: entry.Stamp(o.Clock)}}
		decided := &closing.Closing{ID: closingID, Cuts: cuts, Needs: make([]closing.Prefix, 3)}
		Must(t, o.Control(ledger.Control{Move: &closing.Move{LastClosing: o.Summary().Closings.ID(), Learn: decided}}))
		Want(t, "whether the id is lost", o.Summary().Closings.Lost(id), true)
	}
	life := entry.Incarnation(7)
	for i, ruling := range rulings {
		life++
		if Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: life, Ruling: ruling}})); i == 0 {
			learn(earlier, 99)
		}
	}
	o.UntilSnapshot()
	if o.Crash(); o.Summary().AwaitsRuling {
		return 0, true
	}
	learn(earlier<<1, life)
	o.Tick(time.Second)
	o.Tick(time.Second)
	return o.Count(Mars) - AccountsEach, false
}

// The third release drew odd IDs, and its closings are the same whether it had the last disk or not.
func TestATailBringsBackWhatWasCalledLostOnlyOnAnOperatorsWord(t *testing.T) {
	for name, c := range map[string]struct {
		earlier uint64
		rulings []recovery.Ruling
		remade  entry.Number
		stopped bool
	}{
		"a restore during an upgrade":   {2, []recovery.Ruling{""}, 0, false},
		"which no word overrules":       {2, []recovery.Ruling{recovery.Remake}, 0, false},
		"the third release's":           {1, []recovery.Ruling{""}, 0, true},
		"started again with no word":    {1, []recovery.Ruling{recovery.Remake, ""}, 0, true},
		"told at once to drop":          {1, []recovery.Ruling{recovery.Drop}, 0, false},
		"started again, told to drop":   {1, []recovery.Ruling{"", recovery.Drop}, 0, false},
		"started again, told to remake": {1, []recovery.Ruling{"", recovery.Remake}, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			remade, stopped := remadeAfter(t, c.earlier, c.rulings...)
			Want(t, "the lost payments that are made again", remade, c.remade)
			Want(t, "whether the restore stops", stopped, c.stopped)
		})
	}
}
