package money

import "meridian.example/meridian/internal/base/entry"

// endings lists accounts by the stamp at which their advice ends, so that the final history finds them
// without a search. An account stays listed under its earlier stamps too.
type endings struct {
	byStamp map[entry.Stamp]*[]entry.Account
	// last is the list of lastStamp, or nil. An advice's accounts come together, so it spares most look-ups.
	last      *[]entry.Account
	lastStamp entry.Stamp
	filed     int
	// oldest is the lowest stamp, or 0 if there is none.
	oldest entry.Stamp
}

func (e *endings) file(id entry.Account, ends entry.Stamp) {
	if e.last == nil || ends != e.lastStamp {
		if e.byStamp == nil {
			e.byStamp = map[entry.Stamp]*[]entry.Account{}
		}
		if e.last, e.lastStamp = e.byStamp[ends], ends; e.last == nil {
			e.last = new([]entry.Account)
			e.byStamp[ends] = e.last
		}
	}
	*e.last = append(*e.last, id)
	if e.filed++; e.oldest == 0 || ends < e.oldest {
		e.oldest = ends
	}
}

// takeEnded removes and gives the accounts that are listed up to a stamp.
func (e *endings) takeEnded(reached entry.Stamp) (ids []entry.Account) {
	e.oldest, e.last = 0, nil
	for ends, list := range e.byStamp {
		if ends <= reached {
			ids = append(ids, *list...)
			delete(e.byStamp, ends)
		} else if e.oldest == 0 || ends < e.oldest {
			e.oldest = ends
		}
	}
	e.filed -= len(ids)
	return ids
}
