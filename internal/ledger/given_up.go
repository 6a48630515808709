package ledger

import "meridian.example/meridian/internal/ledger/restoring"

// OnGivenUp has Apply call report before a closing drops another outpost's entries. Call it before the first command.
// Report must not wait, and may keep what it is given.
func (l *Ledger) OnGivenUp(report func(restoring.GivenUp)) { l.restorer.OnGivenUp = report }
