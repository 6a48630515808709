package advising

import (
	"fmt"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/money"
)

// With credit on arrival (R21), an account can spend its advised credits and its later ones: those that have cleared on
// arrival and lie beyond its advice. Either kind may come first. A credit that arrives after the advice is added to it. An advice
// that arrivals have overtaken takes effect together with the sum of the credits beyond it. model/sums.pml checks the rule.

// Adder reads advices and finds the later credits, in a step's background work.
type Adder struct {
	Founders int
	Home     entry.Outpost
	Credit   *arriving.State
	Accounts *money.Accounts
	// Lock lets that work read the accounts.
	Lock sync.Locker

	// agreed belongs to that work, and only saves it reading blocks again.
	agreed map[streamPoint]bool
}

// streamPoint is where an advice ends in one stream.
type streamPoint struct {
	lastClosing uint64
	stream      entry.Outpost
	through     entry.Stamp
	count       entry.Number
	chain       advice.Chain
}

// maxAgreed is enough for the advices of a day, at a few megabytes.
const maxAgreed = 1 << 16

// Added is what the Adder's work came to.
type Added struct {
	heard []heard
	later []laterCredits
	// otherBranch is an advice that sums up other entries of a stream than are held here.
	otherBranch *advice.Header
	stream      entry.Outpost
}

// News reports whether it has anything to install.
func (a *Added) News() bool { return len(a.heard)+len(a.later) > 0 }

type readChunk struct {
	advice.Chunk
	credits []advice.Credit
}

// advisedAccount is an account with its total in one advice.
type advisedAccount struct {
	advice.Credit
	advice *advice.Header
}

type laterCredits struct {
	advisedAccount
	sum entry.Total
}

// overtakes reports whether some counts of entries pass an advice.
func overtakes(counts []entry.Number, h *advice.Header) bool {
	for s, count := range counts {
		if count > h.Count(entry.Outpost(s)) {
			return true
		}
	}
	return false
}

// Begin gives a step's work, which runs without the lock. That must be told how many
// entries of each stream will have cleared on arrival after the step, or nil if none clear.
func (a *Adder) Begin(format formats.Format, encoded [][]byte, lastClosing uint64) func(streams Streams, cleared []entry.Number) (Added, error) {
	before, oldest := a.Credit.Counts, a.Accounts.OldestAdvice()
	var overtaken [][]byte
	if format < formats.V7 {
		overtaken, encoded = a.overtakenBefore7(encoded, lastClosing), nil
	}
	return func(streams Streams, cleared []entry.Number) (Added, error) {
		chunks := a.sift(encoded, lastClosing)
		if cleared == nil || oldest == 0 && len(overtaken)+len(chunks) == 0 {
			a.agreed = nil
			return Added{heard: a.gather(chunks)}, nil
		}
		if a.agreed == nil || len(a.agreed) > maxAgreed {
			a.agreed = map[streamPoint]bool{}
		}
		a.Accounts.Finish() // and not under the lock
		w := &addition{Adder: a, streams: streams, cleared: cleared, places: map[advisedAccount]int{}}
		err := w.addToStanding(before, oldest)
		if err == nil && format < formats.V7 {
			err = w.addToOvertakenBefore7(overtaken)
		} else if err == nil {
			err = w.addToSifted(chunks)
			w.heard = a.gather(chunks)
		}
		return w.Added, err
	}
}

// addition is one step's work.
type addition struct {
	*Adder
	Added
	streams Streams
	cleared []entry.Number
	// places indexes Added.later.
	places map[advisedAccount]int
}

// addToStanding adds the credits that clear in this step to the advices that are in force. None of those ends before oldest.
func (w *addition) addToStanding(before []entry.Number, oldest entry.Stamp) error {
	for s := range entry.Outpost(len(before)) {
		if oldest == 0 || before[s] == w.cleared[s] {
			continue
		}
		advised, err := w.streams.CountAt(s, oldest)
		if err != nil {
			return err
		}
		err = w.sum(s, max(before[s], advised), func(id entry.Account, add func(advisedAccount)) {
			w.Lock.Lock()
			h, total := w.Accounts.StandingAdvice(id)
			w.Lock.Unlock()
			if h != nil {
				add(advisedAccount{advice.Credit{Account: id, Total: total}, h})
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addToNews sums all that has cleared beyond some chunks, for their credits, which must be news.
func (w *addition) addToNews(chunks []readChunk) error {
	news, after := map[entry.Account][]advisedAccount{}, slices.Clone(w.cleared)
	for _, c := range chunks {
		for _, credit := range c.credits {
			// A repeat of a chunk is no news once the first has been taken, so its later credits must not be added again.
			if !slices.ContainsFunc(news[credit.Account], func(a advisedAccount) bool { return a.Credit == credit && a.advice.Equal(c.Header) }) {
				news[credit.Account] = append(news[credit.Account], advisedAccount{credit, c.Header})
			}
		}
		for s := 0; s < len(after) && len(c.credits) > 0; s++ {
			after[s] = min(after[s], c.Count(entry.Outpost(s)))
		}
	}
	for s := range entry.Outpost(len(after)) {
		err := w.sum(s, after[s], func(id entry.Account, add func(advisedAccount)) {
			for _, a := range news[id] {
				add(a)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sum reads a stream's cleared entries above the count after. It adds each credit to those advices of its payee that end before it.
func (w *addition) sum(s entry.Outpost, after entry.Number, advicesOf func(entry.Account, func(advisedAccount))) error {
	var extended []*advice.Header
	seen := map[*advice.Header]bool{}
	err := w.streams.Scan(s, entry.Range{First: after + 1, Last: w.cleared[s]}, func(entries []entry.Entry) {
		var e *entry.Entry
		add := func(to advisedAccount) {
			h := to.advice
			if e.Stamp <= h.Through {
				return
			}
			if w.add(to, e.Amount); !seen[h] {
				seen[h], extended = true, append(extended, h)
			}
		}
		for i := range entries {
			if e = &entries[i]; credits(e, w.Home) {
				advicesOf(e.To, add)
			}
		}
	})
	for i := 0; i < len(extended) && err == nil; i++ {
		err = w.compare(extended[i], s)
	}
	return err
}

func (w *addition) add(to advisedAccount, amount entry.Amount) {
	i, found := w.places[to]
	if !found {
		i = len(w.later)
		w.places[to], w.later = i, append(w.later, laterCredits{advisedAccount: to})
	}
	w.later[i].sum = w.later[i].sum.Plus(entry.Total{Lo: uint64(amount)})
}

// compare notes an advice that was not summed from the entries of a stream that are held here. Old disks can
// make a payment again under another number, and adding that one to the advice would count it twice.
func (w *addition) compare(h *advice.Header, s entry.Outpost) error {
	theirs := streamPoint{lastClosing: h.LastClosing, stream: s, through: h.Through, count: h.Count(s)}
	if int(s) < len(h.Chains) { // an author that has yet to hear of everyone's upgrade gives only counts
		theirs.chain = h.Chains[s]
	}
	if w.agreed[theirs] {
		return nil
	}
	ours := theirs
	count, err := w.streams.CountAt(s, h.Through)
	if ours.count = count; err == nil && int(s) < len(h.Chains) {
		ours.chain, err = chainAt(w.streams, s, count)
	}
	if w.agreed[theirs] = err == nil && ours == theirs; ours != theirs {
		w.otherBranch, w.stream = h, s
	}
	return err
}

// InstallAdded gives effect to the Adder's work, but for the totals that it returns, which the caller must pass to money's Install. It must follow Install.
func (ad *Adviser) InstallAdded(a *Added) (totals []money.Prepared) {
	if ad.Adder.Credit.Counts == nil { // the arrived credits have been withdrawn since the work began
		a.later, a.otherBranch = nil, nil
	}
	if h := a.otherBranch; h != nil {
		ad.Recovery.RaiseFork(fmt.Sprintf("%s advised credits from other entries of %s than are held here", ad.Names[h.Author], ad.Names[a.stream]))
	}
	if !ad.sound() {
		return nil
	}
	for _, h := range a.heard {
		if !ad.accepts(h.Header) {
			continue
		}
		totals = append(totals, h.plain)
		for _, c := range h.spans {
			ad.clear(c.Chunk, c.credits)
		}
	}
	for _, l := range a.later {
		ad.Accounts.AddLater(l.advice, l.Credit, l.sum)
	}
	return totals
}
