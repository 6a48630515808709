package paying

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
)

// openedAfter reports whether an account was opened after an own entry named it. It has then got the number of one that a restore lost.
// A lead or a fast clock can hide that from the stamps, so this also asks whether a closing lies between the two.
func (ba *Applier) openedAfter(payee entry.Account, named entry.Stamp) (bool, error) {
	opened, home, closings := ba.Accounts.Known(payee).Opened, ba.Streams.Home, ba.Recovery.Closings
	if opened > named || closings.Current(payee.Home()) == 0 || payee.Home() == home || ba.Format.Get() < formats.V6 {
		return opened > named, nil
	}
	if ba.Format.Get() >= formats.V7 && predates(closings, payee.Home(), opened) { // its opening is likely to be cold (R28)
		return false, nil
	}
	opening, err := ba.countAt(payee.Home(), opened)
	restore, _ := closings.Opener(payee.Home(), opening)
	if err != nil || restore < 0 {
		return false, err
	}
	ba.Own.Flush()
	n, err := ba.countAt(home, named)
	if err != nil {
		return false, err
	}
	ownRestore, ownCut := closings.Opener(home, n)
	if ownRestore < restore { // once it had promised that closing's ballot, it named no account that could be lost
		return n <= closings[restore].Needs[home].Count, nil
	}
	if _, lostToo := closings[restore].Cut(home); !lostToo {
		return false, nil
	}
	return ba.mayBeFromTail(n, ownCut)
}

// predates reports whether a stamp is too low for any entry that a stream has made since one of its restores.
func predates(closings closing.Closings, stream entry.Outpost, stamp entry.Stamp) bool {
	for i := range closings {
		if cut, ok := closings[i].Cut(stream); ok && (stamp > cut.Floor || cut.InPlace && stamp > cut.OpensAfter) {
			return false
		}
	}
	return true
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
