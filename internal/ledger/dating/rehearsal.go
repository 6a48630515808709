package dating

import (
	"iter"
	"sort"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/storage/calendar"
	"meridian.example/meridian/internal/storage/streamstore"
)

// A rehearsal must count dated money from its release. Otherwise money that waits would hide a spent credit that was lost.
// Holding each payment until then would take memory for all that wait. So the history is first played with no
// dated money, which finds the releases, and the accounts that need such money. Only if there are both is it played again.

// Stage is one moment of an outpost, from which a rehearsal is played.
type Stage struct {
	Held  *streamstore.View
	Final history.Point
	// Balances are the final ones. They are gone through exactly once.
	Balances iter.Seq2[entry.Account, entry.Amount]
	Calendar calendar.View
	// OnHold gives the part of those balances that holds reserve. It is called exactly once.
	OnHold func() (*table.Table[entry.Amount], error)
}

// Calendar is what has been filed so far.
func (s *State) Calendar() calendar.View { return s.calendar.View }

// Rehearse is r.Play for a history that may have dated payments. It takes a stage for each time that it plays.
func Rehearse(r history.Rehearsal, stage func() Stage) ([]history.Shortfall, error) {
	cast := &cast{releases: make([][]release, len(r.Counts))}
	short, err := cast.play(r, stage())
	for _, s := range short {
		if len(cast.releases[s.Account.Home()]) > 0 {
			cast.needy.At(s.Account)
		}
	}
	if err != nil || cast.needy.Len() == 0 {
		return short, err
	}
	return cast.play(r, stage())
}

// cast is a history.Releaser.
type cast struct {
	// releases has each outpost's, in order.
	releases [][]release
	needy    table.Table[struct{}]
	// seen is the stamp of each stream's last payment in this play.
	seen [entry.MaxOutposts]entry.Stamp
}

// release is a Release entry, and what it frees for the needy accounts.
type release struct {
	stamp entry.Stamp
	reach entry.Reach
	frees []credit
}

type credit struct {
	account entry.Account
	amount  entry.Amount
}

func (c *cast) play(r history.Rehearsal, at Stage) ([]history.Shortfall, error) {
	waiting, err := c.waitingAt(at)
	if err != nil {
		at.Balances(func(entry.Account, entry.Amount) bool { return false })
		return nil, err
	}
	clear(c.seen[:])
	r.Releaser = c
	return r.Play(at.Held, at.Final, func(yield func(entry.Account, entry.Amount) bool) {
		at.Balances(func(id entry.Account, balance entry.Amount) bool {
			if amount := waiting.Find(id); amount != nil {
				balance -= *amount
			}
			return yield(id, balance)
		})
	})
}

// waitingAt sums the money on hold, and the final payments that no final Release has reached. It puts each payment with the Release that will.
func (c *cast) waitingAt(at Stage) (*table.Table[entry.Amount], error) {
	waiting, err := at.OnHold()
	if err != nil {
		return nil, err
	}
	final := make([]entry.Stamp, len(at.Final.Counts))
	for s, count := range at.Final.Counts {
		last, _, err := at.Held.Get(entry.Outpost(s), count)
		if final[s] = last.Stamp; err != nil {
			return nil, err
		}
	}
	for home := range entry.Outpost(len(final)) {
		reach, err := reachAt(at.Calendar, at.Held, home, final[home])
		if err != nil {
			return nil, err
		}
		err = eachWaiting(at.Calendar, home, reach, calendar.End, func(payment *calendar.Record) {
			if payment.Stamp <= final[payment.Stream] {
				*waiting.At(payment.Account) += payment.Amount
				c.schedule(payment)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return waiting, nil
}

func (c *cast) schedule(payment *calendar.Record) {
	if c.needy.Find(payment.Account) == nil {
		return
	}
	all := c.releases[payment.Account.Home()]
	if i := sort.Search(len(all), func(i int) bool { return releases(all[i].reach, payment) }); i < len(all) {
		all[i].frees = append(all[i].frees, credit{payment.Account, payment.Amount})
	}
}

func (c *cast) Wait(stream entry.Outpost, payment *entry.Entry) {
	if payment.Stamp > c.seen[stream] {
		c.seen[stream] = payment.Stamp
		c.schedule(new(recordOf(datedOf(stream, payment))))
	}
}

func (c *cast) Release(stream entry.Outpost, e *entry.Entry) iter.Seq2[entry.Account, entry.Amount] {
	all := &c.releases[stream]
	i := sort.Search(len(*all), func(i int) bool { return (*all)[i].stamp >= e.Stamp })
	if i == len(*all) {
		*all = append(*all, release{stamp: e.Stamp, reach: e.Extras.Reach()})
	}
	return func(yield func(entry.Account, entry.Amount) bool) {
		for _, freed := range (*all)[i].frees {
			if !yield(freed.account, freed.amount) {
				return
			}
		}
	}
}
