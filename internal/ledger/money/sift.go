package money

import (
	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
)

// Sifter tells what advices would change, in a step's background work. Several goroutines may use it at once, with no lock.
type Sifter struct {
	as   *Accounts
	high map[entry.Account]words
}

// Sifter is good until the next step takes effect.
func (as *Accounts) Sifter() Sifter { return Sifter{as, as.finalHighWords()} }

// Sift drops the credits of a chunk that would change nothing, and overwrites the list. The plain ones that are left
// concern only their own rows, so they suit PrepareAdvised. The special ones may change Relied or the coverage, so they need Clear.
func (s Sifter) Sift(h *advice.Header, credits []advice.Credit) (plain, special []advice.Credit) {
	as := s.as
	as.table.growing.RLock()
	defer as.table.growing.RUnlock()
	plain = credits[:0]
	for _, credit := range credits {
		var final entry.Total
		old := as.cleared.get(credit.Account.Number())
		if old.advice == nil {
			if a := as.table.stored.Find(credit.Account); a != nil {
				final = entry.Total{Hi: s.high[credit.Account].credits, Lo: a.low.credits}
			}
		}
		switch yields := old.yieldsTo(h, credit.Total); {
		case !old.isNews(credit.Total, final):
		case old.withdrawn || old.later != entry.Total{} || !yields && old.total.Less(credit.Total):
			special = append(special, credit)
		case yields:
			plain = append(plain, credit)
		}
	}
	return plain, special
}

// PrepareAdvised is Clear for Install to carry out, for credits that Sift has found plain. It needs no lock.
func (as *Accounts) PrepareAdvised(h *advice.Header, credits []advice.Credit) Prepared {
	return as.prepareCredits(h, credits)
}
