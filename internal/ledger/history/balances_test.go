package history

import (
	"maps"
	"sync"

	"meridian.example/meridian/internal/base/entry"
)

// book is Balances. With many set it claims to be too large for rows.
type book struct {
	of   map[entry.Account]entry.Amount
	many bool
}

func (b book) Count() int {
	if b.many {
		return mostRows + 1
	}
	return len(b.of)
}

func (b book) FinalBalances(yield func(entry.Account, entry.Amount) bool) { maps.All(b.of)(yield) }

func (b book) ReadFinal(accounts []entry.Account, into []entry.Amount) {
	for i, a := range accounts {
		into[i] = b.of[a]
	}
}

func (b book) settle(flows []Flow) {
	for _, f := range flows {
		b.of[f.Account] += f.Net()
	}
}

func allAtOnce(n int, f func(i int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(i) })
	}
	all.Wait()
}

// listing is a Lister that takes entries unpacked, and gives flows.
type listing struct{ Lister }

func (l *listing) Add(stream entry.Outpost, entries []entry.Entry) {
	l.Lister.Add(entry.Packed{}.Append(stream, entries))
}

func (l *listing) Take() []Flow { return l.Lister.Take().Flows() }
