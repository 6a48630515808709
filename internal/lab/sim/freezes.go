package sim

import (
	"meridian.example/meridian/internal/base/entry"
)

// freezes is the evidence about freezes that the checker is not given.
type freezes struct {
	// saidClosed has the accounts whose freeze or unfreeze was refused because they were closed.
	saidClosed []entry.Account
	// sentOnce has the account of each freeze that was sent with no retry, as they are where a restore can lose their keys.
	// frozenBy has those that were accepted.
	sentOnce []entry.Account
	frozenBy map[entry.ID]entry.Account
}

// settleFreezes compares that evidence with the whole history.
func (w *World) settleFreezes(history entry.Packed) {
	if w.saidClosed == nil && w.sentOnce == nil {
		return
	}
	var counts [entry.MaxOutposts]entry.Number
	closed, unmade := map[entry.Account]bool{}, map[entry.Account]int{}
	for _, a := range w.sentOnce {
		unmade[a]++
	}
	entries := history.Unpack(nil)
	for h := range history.Headers() {
		e, s := &entries[0], h.Stream()
		entries, counts[s] = entries[1:], counts[s]+1
		id := w.Checker.Closings.Name(s, counts[s])
		a, answered := w.frozenBy[id]
		w.Require(!answered || e.Kind == entry.Freeze && e.From == a, "%v was the answer to a freeze of %v, and is %+v", id, a, e)
		if e.Kind == entry.Close {
			closed[e.From] = true
		} else if e.Kind == entry.Freeze && w.Checker.FreezesUnrecorded {
			unmade[e.From]--
			w.Require(unmade[e.From] >= 0, "%v freezes %v more often than was asked", id, e.From)
		}
	}
	for _, a := range w.saidClosed {
		w.Require(closed[a], "a freeze of %v was refused as closed, and no entry closes it", a)
	}
}
