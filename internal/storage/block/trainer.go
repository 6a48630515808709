package block

import (
	"bytes"
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// Both ends of a link must train the same model, so everything in this file is part of the
// format. It uses only integer arithmetic, and no sort leaves a tie.

const (
	maxPayments  = maxTraining * Size
	memoSampling = 7 // one payment in this many is enough to find the common templates
	// Version 2 reads all memos of this many payments first, since a young stream has few.
	unsampled = 8 * Size
	// A payer's regular payees are those that it pays often enough to list. Listing one must
	// save at least this much on each payment, in 256ths of a bit.
	regularMargin = 256
	// A regular payee must get at least two of its payer's payments, and at least one in this
	// many.
	regularShare = 64
)

// Trainer derives a model from blocks. To bound its memory, it counts only the first maxRank
// payers and payees that it meets. That loses little, since a busy account shows up early.
type Trainer struct {
	payers, payees ranker
	waiting        [2][]entry.Account // payers and payees that are not in a chunk yet
	chunks         []chunk
	count          int // payments
	format         Format
	templates      textTally
	memo           []byte

	// Version 1 has no use for these.
	words  textTally
	habits *habitTrainer // nil once the traffic has shown none
}

// chunk is a series of payments, with each account given by its rank in the trainer's tables.
type chunk struct{ payers, payees []rank }

// NewTrainer starts the model of an epoch.
func (f Format) NewTrainer(e Epoch) *Trainer {
	t := &Trainer{format: f, templates: newTextTally(templateLimits[f]), words: newTextTally(wordLimits)}
	if f >= Format2 {
		t.habits = newHabitTrainer(e.TrainTo - e.TrainFrom)
	}
	t.payers.reset(maxRank)
	t.payees.reset(maxRank)
	return t
}

// Add learns from the next entries, and keeps no reference to them. The model
// doesn't depend on how they are cut into calls.
func (t *Trainer) Add(entries []entry.Entry) {
	if t.habits != nil && !t.habits.addAll(entries) {
		t.habits = nil
	}
	for i := range entries {
		e := &entries[i]
		if e.Kind != entry.Payment || t.count == maxPayments {
			continue
		}
		t.waiting[0], t.waiting[1] = append(t.waiting[0], e.From), append(t.waiting[1], e.To)
		if t.count++; t.count%Size == 0 {
			t.rankWaiting()
		}
		if sampled := t.count%memoSampling == 0 || t.format >= Format2 && t.count <= unsampled; sampled && e.Memo != "" && len(e.Memo) <= entry.MaxMemoBytes {
			t.addMemo(e.Memo)
		}
	}
}

func (t *Trainer) addMemo(memo string) {
	t.memo = append(t.memo[:0], memo...)
	numbersIn(t.memo, func(digits []byte) { zero(digits) })
	// The model will have a common template whole, so its words are not needed.
	if t.templates.add(t.memo) <= 2 && t.format >= Format2 {
		for word := range bytes.SplitSeq(t.memo, space) {
			t.words.add(word)
		}
	}
}

func (t *Trainer) rankWaiting() {
	t.chunks = append(t.chunks, chunk{t.payers.rankAll(t.waiting[0]), t.payees.rankAll(t.waiting[1])})
	t.waiting[0], t.waiting[1] = t.waiting[0][:0], t.waiting[1][:0]
}

// Model finishes training. The trainer must not be used again.
func (t *Trainer) Model() *Model {
	t.rankWaiting()
	paid := t.groupByPayer()
	t.chunks = nil
	payerUse, payeeUse := make([]uint32, len(paid)), make([]uint32, len(t.payees.accounts))
	for payer, payees := range paid {
		payerUse[payer] = uint32(len(payees))
		for _, payee := range payees {
			payeeUse[payee]++
		}
	}
	m := &Model{regularsAt: make([]uint32, 2, len(paid)+1), format: t.format, templates: t.templates.common(), words: t.words.common(), habits: noHabits}
	payerOrder := t.payers.byUse(payerUse)

	// A payee's rank is used only for payments that no list of regulars covers, so only those
	// count towards it.
	chooser := regularChooser{use: payeeUse, total: t.count, tally: make([]uint32, len(payeeUse))}
	otherUse := slices.Clone(payeeUse)
	m.payers.accounts = make([]entry.Account, 1, len(paid))
	for _, payer := range payerOrder {
		for _, c := range chooser.choose(paid[payer]) {
			m.regulars = append(m.regulars, c.payee)
			otherUse[c.payee] -= c.count - 1
		}
		m.regularsAt = append(m.regularsAt, uint32(len(m.regulars)))
		m.payers.accounts = append(m.payers.accounts, t.payers.accounts[payer])
	}

	ranks := make([]rank, len(payeeUse))
	m.payees.accounts = make([]entry.Account, 1, len(payeeUse))
	for i, payee := range t.payees.byUse(otherUse) {
		ranks[payee] = rank(i + 1)
		m.payees.accounts = append(m.payees.accounts, t.payees.accounts[payee])
	}
	for i, payee := range m.regulars {
		m.regulars[i] = ranks[payee]
	}
	if t.habits != nil {
		m.habits, t.habits = t.habits.finish(&m.payers), nil
	}
	return m.finish(m.stored())
}

// groupByPayer lists the payees of each payer's payments.
func (t *Trainer) groupByPayer() [][]rank {
	counts := make([]uint32, len(t.payers.accounts))
	for _, c := range t.chunks {
		for _, payer := range c.payers {
			counts[payer]++
		}
	}
	paid, space := make([][]rank, len(counts)), make([]rank, t.count)
	next, start := counts, uint32(0)
	for payer, n := range counts {
		paid[payer], next[payer] = space[start:start+n], start
		start += n
	}
	for _, c := range t.chunks {
		for i, payer := range c.payers {
			space[next[payer]] = c.payees[i]
			next[payer]++
		}
	}
	return paid
}

// regularChooser picks the payees that a payer favours more than others do.
type regularChooser struct {
	use        []uint32 // payments to each payee
	total      int
	tally      []uint32 // all zero between calls
	candidates []candidate
}

type candidate struct {
	payee rank
	count uint32
	gain  int64 // estimated saving
}

// choose gives the regulars among one payer's payees, most paid first.
func (c *regularChooser) choose(payees []rank) []candidate {
	for _, payee := range payees {
		c.tally[payee]++
	}
	// List the payees that are paid often enough, with no branch to mispredict.
	tally, least := c.tally, int32(max(2, (len(payees)+regularShare-1)/regularShare))
	often, n := slices.Grow(c.candidates[:0], regularShare+1)[:regularShare+1], 0
	for _, payee := range payees {
		count := tally[payee]
		tally[payee], often[n].payee, often[n].count = 0, payee, count
		n += int(uint32(least-1-int32(count)) >> 31)
	}
	found := often[:0]
	for _, o := range often[:n] {
		payee, count := o.payee, o.count
		if payee == 0 {
			continue
		}
		byRank := log2(uint64(c.total)) - log2(uint64(c.use[payee]))
		asRegular := log2(uint64(len(payees))) - log2(uint64(count))
		if saving := byRank - asRegular - regularMargin; saving > 0 {
			found = append(found, candidate{payee, count, saving * int64(count)})
		}
	}
	c.candidates = found
	if len(found) > maxRegulars {
		slices.SortFunc(found, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(b.gain, a.gain), cmp.Compare(a.payee, b.payee))
		})
		found = found[:maxRegulars]
	}
	slices.SortFunc(found, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(b.gain, a.gain), cmp.Compare(a.payee, b.payee))
	})
	return found
}
