package money

import "meridian.example/meridian/internal/base/entry"

// endings lists accounts by the stamp at which their advice ends, so that the final history finds them
// without a search. An account stays listed under its earlier stamps too.
type endings struct {
	byStamp map[entry.Stamp][]entry.Account
	filed   int
	// oldest is the lowest stamp, or 0 if there is none.
	oldest entry.Stamp
}

func (e *endings) file(id entry.Account, ends entry.Stamp) {
	if e.byStamp == nil {
		e.byStamp = map[entry.Stamp][]entry.Account{}
	}
	e.byStamp[ends] = append(e.byStamp[ends], id)
	if e.filed++; e.oldest == 0 || ends < e.oldest {
		e.oldest = ends
	}
}

// takeEnded removes and gives the accounts that are listed up to a stamp.
func (e *endings) takeEnded(reached entry.Stamp) (ids []entry.Account) {
	e.oldest = 0
	for ends, list := range e.byStamp {
		if ends <= reached {
			ids = append(ids, list...)
			delete(e.byStamp, ends)
		} else if e.oldest == 0 || ends < e.oldest {
			e.oldest = ends
		}
	}
	e.filed -= len(ids)
	return ids
}
