package paying

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
)

// openedAfter reports whether an account was opened after an own entry named it. It has then got the number of one that a restore lost.
// A lead or a fast clock can hide that from the stamps, so this also asks whether a closing lies between the two.
// n is that entry's number, or 0 if the caller doesn't know it.
func (ba *Applier) openedAfter(payee entry.Account, named entry.Stamp, n entry.Number) (bool, error) {
	opened, home, closings := ba.Accounts.Known(payee).Opened, ba.Streams.Home, ba.Recovery.Closings
	if opened > named || closings.Current(payee.Home()) == 0 || payee.Home() == home || ba.Format.Get() < formats.V6 {
		return opened > named, nil
	}
	restore, err := ba.restoreBefore(payee.Home(), opened)
	if err != nil || restore < 0 {
		return false, err
	}
	ba.Own.Flush()
	ownRestore, err := ba.restoreBefore(home, named)
	if err != nil {
		return false, err
	}
	var ownCut closing.Cut
	if ownRestore >= restore {
		ownCut, _ = closings[ownRestore].Cut(home)
		if _, lostToo := closings[restore].Cut(home); !lostToo || ownCut.Remade == 0 && ba.Format.Get() >= formats.V8 {
			return false, nil
		}
	} else if last, known := ba.Recovery.NeededUpTo(&closings[restore]); known {
		return named <= last, nil
	}
	if n == 0 {
		if n, err = ba.countAt(home, named); err != nil {
			return false, err
		}
	}
	if ownRestore < restore { // once it had promised that closing's ballot, it named no account that could be lost
		return n <= closings[restore].Needs[home].Count, nil
	}
	return ba.mayBeFromTail(n, ownCut)
}

// restoreBefore gives the index of the closing that opened the incarnation of a stream's entry with that stamp, or -1.
func (ba *Applier) restoreBefore(stream entry.Outpost, stamp entry.Stamp) (int, error) {
	closings, format := ba.Recovery.Closings, ba.Format.Get()
	if i := closings.OpenerAt(stream, stamp); format >= formats.V8 || format == formats.V7 && i < 0 {
		return i, nil
	}
	n, err := ba.countAt(stream, stamp)
	i, _ := closings.Opener(stream, n)
	return i, err
}

// mayBeFromTail reports whether own entry n may be one that a cut's incarnation made again. Unless a record says that they had
// ended by then, it counts as many entries as the cut allowed. Each of them can follow a cover.
func (ba *Applier) mayBeFromTail(n entry.Number, cut closing.Cut) (bool, error) {
	for _, first := range ba.Recovery.FirstNew {
		if first.Incarnation == cut.Opens && n >= first.Number {
			return false, nil
		}
	}
	opensWith, err := ba.countAt(cut.Stream, cut.Floor)
	if err != nil || n <= opensWith || n > opensWith+2*cut.Remade {
		return n <= opensWith, err
	}
	last := opensWith + cut.Remade
	*ba.Work += int(n - opensWith)
	err = ba.Streams.View.Scan(cut.Stream, entry.Range{First: opensWith + 1, Last: n}, func(entries []entry.Entry) {
		for i := range entries {
			if entries[i].Kind == entry.Cover {
				last++
			}
		}
	})
	return n <= last, err
}

func (ba *Applier) countAt(stream entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	*ba.Work += lookUpWork
	return ba.Streams.View.CountAt(stream, stamp)
}
