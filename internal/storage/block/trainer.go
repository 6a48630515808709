package block

import (
	"bytes"
	"cmp"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/habit"
	"meridian.example/meridian/internal/storage/block/lookup"
	"meridian.example/meridian/internal/storage/block/memotext"
)

// Both ends of a link must train the same model, so everything in this file is part of the
// format. It uses only integer arithmetic, and no sort leaves a tie.

const (
	maxPayments  = maxTraining * Size
	memoSampling = 7 // in version 1, one payment in this many is enough to find the common templates
	// Version 2 reads all memos of this many of the last blocks instead, and so needn't decode the others'.
	textBlocks = 16
	// habitBlocks is how many of the last training blocks teach habits.
	habitBlocks = 64
	// A payer's regular payees are those that it pays often enough to list. Listing one must
	// save at least this much on each payment, in 256ths of a bit.
	regularMargin = 256
	// A regular payee must get at least two of its payer's payments, and at least one in this
	// many.
	regularShare = 64
)

var (
	templateLimits = [...]memotext.Limits{
		Format1: {Seen: 4096, Longest: entry.MaxMemoBytes, Kept: 96, Bytes: 96 * entry.MaxMemoBytes},
		Format2: {Seen: 16384, Longest: 255, Kept: 4096, Bytes: 128 << 10},
	}
	wordLimits = memotext.Limits{Seen: 32768, Longest: 32, Kept: 8192, Bytes: 128 << 10}
)

// Trainer derives a model from blocks. To bound its memory, it counts only the first lookup.MaxRank
// payers and payees that it meets. That loses little, since a busy account shows up early.
type Trainer struct {
	payers, payees lookup.Ranker
	waiting        [2][]entry.Account // payers and payees that are not in a chunk yet
	chunks         []chunk
	count          int // payments
	format         Format
	templates      memotext.Tally
	memo           []byte

	// Version 1 has no use for these.
	left      int // entries
	words     memotext.Tally
	habits    *habit.Trainer // nil until it is needed, and once the traffic has shown no habits
	habitless bool
}

// chunk is a series of payments, with each account given by its rank in the trainer's tables.
type chunk struct{ payers, payees []lookup.Rank }

// NewTrainer starts the model of an epoch.
func (f Format) NewTrainer(e Epoch) *Trainer {
	t := &Trainer{format: f, templates: memotext.NewTally(templateLimits[f]), words: memotext.NewTally(wordLimits)}
	t.left = int(e.TrainTo-e.TrainFrom) * Size
	t.payers.Reset(lookup.MaxRank)
	t.payees.Reset(lookup.MaxRank)
	return t
}

// Add learns from the next entries, and keeps no reference to them. The model
// doesn't depend on how they are cut into calls.
func (t *Trainer) Add(entries []entry.Entry) {
	if some := t.amongLast(habitBlocks, entries); len(some) > 0 && !t.habitless {
		if t.habits == nil {
			t.habits = habit.NewTrainer()
		}
		if t.habitless = !t.habits.AddAll(some); t.habitless {
			t.habits = nil
		}
	}
	textFrom := len(entries) - len(t.amongLast(textBlocks, entries))
	for i := range entries {
		e := &entries[i]
		if e.Kind != entry.Payment || t.count == maxPayments {
			continue
		}
		t.addPayment(e.From, e.To)
		if sampled := i >= textFrom || t.format == Format1 && t.count%memoSampling == 0; sampled && e.Memo != "" && len(e.Memo) <= entry.MaxMemoBytes {
			t.addMemo(e.Memo)
		}
	}
	t.left -= len(entries)
}

// amongLast gives those of the next entries that lie in the last few blocks of training in version 2.
func (t *Trainer) amongLast(blocks int, next []entry.Entry) []entry.Entry {
	if t.format == Format1 {
		return nil
	}
	return next[min(max(t.left-blocks*Size, 0), len(next)):]
}

// NeedsOnlyAccounts reports whether the next whole block can be given to AddAccounts or AddPacked in place of Add.
func (t *Trainer) NeedsOnlyAccounts() bool {
	return t.format >= Format2 && t.left%Size == 0 && (t.left > habitBlocks*Size || t.habitless && t.left > textBlocks*Size)
}

// AddAccounts learns from an encoded block, of which it decodes only the accounts.
func (t *Trainer) AddAccounts(data []byte, m *Model) error {
	d := decoders.Get().(*decoder)
	defer d.release()
	if err := d.begin(data, m); err != nil {
		return err
	}
	kinds := d.columns[kindColumn][:d.count]
	if t.left -= d.count; bytes.Count(kinds, []byte{byte(entry.Payment)}) == d.count && t.count+d.count <= maxPayments {
		t.rankWaiting()
		t.rank(d.payers[:d.count], d.payees[:d.count])
		t.count += d.count
		return nil
	}
	for i, kind := range kinds {
		if entry.Kind(kind) == entry.Payment && t.count < maxPayments {
			t.addPayment(d.payers[i], d.payees[i])
		}
	}
	return nil
}

// AddPacked learns the accounts of a whole block that is decoded already.
func (t *Trainer) AddPacked(entries entry.Packed) {
	t.rankWaiting()
	payers, payees := slices.Grow(t.waiting[0], Size)[:Size], slices.Grow(t.waiting[1], Size)[:Size]
	n := 0
	for h := range entries.Headers() {
		if payers[n], payees[n] = h.From(), h.To(); h.Kind() == entry.Payment {
			n++
		}
	}
	n = min(n, maxPayments-t.count)
	t.waiting, t.count, t.left = [2][]entry.Account{payers[:n], payees[:n]}, t.count+n, t.left-Size
	t.rankWaiting()
}

func (t *Trainer) addPayment(from, to entry.Account) {
	t.waiting[0], t.waiting[1] = append(t.waiting[0], from), append(t.waiting[1], to)
	if t.count++; len(t.waiting[0]) == Size {
		t.rankWaiting()
	}
}

func (t *Trainer) addMemo(memo string) {
	t.memo = append(t.memo[:0], memo...)
	memotext.NumbersIn(t.memo, func(digits []byte) { memotext.Zero(digits) })
	// The model will have a common template whole, so its words are not needed.
	if t.templates.Add(t.memo) <= 2 && t.format >= Format2 {
		for word := range memotext.WordsOf(t.memo) {
			t.words.Add(word)
		}
	}
}

func (t *Trainer) rankWaiting() {
	t.rank(t.waiting[0], t.waiting[1])
	t.waiting[0], t.waiting[1] = t.waiting[0][:0], t.waiting[1][:0]
}

func (t *Trainer) rank(payers, payees []entry.Account) {
	t.chunks = append(t.chunks, chunk{t.payers.RankAll(payers), t.payees.RankAll(payees)})
}

// Model finishes training. The trainer must not be used again.
func (t *Trainer) Model() *Model {
	t.rankWaiting()
	paid := t.groupByPayer()
	t.chunks = nil
	payerUse, payeeUse := make([]uint32, len(paid)), make([]uint32, len(t.payees.Accounts))
	for payer, payees := range paid {
		payerUse[payer] = uint32(len(payees))
		for _, payee := range payees {
			payeeUse[payee]++
		}
	}
	m := &Model{regularsAt: make([]uint32, 2, len(paid)+1), format: t.format, templates: t.templates.Common(), words: t.words.Common()}
	payerOrder := t.payers.ByUse(payerUse)

	// A payee's rank is used only for payments that no list of regulars covers, so only those
	// count towards it.
	chooser := regularChooser{use: payeeUse, total: t.count, tally: make([]uint32, len(payeeUse))}
	otherUse := slices.Clone(payeeUse)
	m.payers.Accounts = make([]entry.Account, 1, len(paid))
	for _, payer := range payerOrder {
		for _, c := range chooser.choose(paid[payer]) {
			m.regulars = append(m.regulars, c.payee)
			otherUse[c.payee] -= c.count - 1
		}
		m.regularsAt = append(m.regularsAt, uint32(len(m.regulars)))
		m.payers.Accounts = append(m.payers.Accounts, t.payers.Accounts[payer])
	}

	ranks := make([]lookup.Rank, len(payeeUse))
	m.payees.Accounts = make([]entry.Account, 1, len(payeeUse))
	for i, payee := range t.payees.ByUse(otherUse) {
		ranks[payee] = lookup.Rank(i + 1)
		m.payees.Accounts = append(m.payees.Accounts, t.payees.Accounts[payee])
	}
	for i, payee := range m.regulars {
		m.regulars[i] = ranks[payee]
	}
	if m.Habits = habit.None; t.habits != nil {
		m.Habits, t.habits = t.habits.Finish(&m.payers), nil
	}
	return m.finish(m.stored())
}

// groupByPayer lists the payees of each payer's payments.
func (t *Trainer) groupByPayer() [][]lookup.Rank {
	counts := make([]uint32, len(t.payers.Accounts))
	for _, c := range t.chunks {
		for _, payer := range c.payers {
			counts[payer]++
		}
	}
	paid, space := make([][]lookup.Rank, len(counts)), make([]lookup.Rank, t.count)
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
	payee lookup.Rank
	count uint32
	gain  int64 // estimated saving
}

// choose gives the regulars among one payer's payees, most paid first.
func (c *regularChooser) choose(payees []lookup.Rank) []candidate {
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
		byRank := entropy.Log2(uint64(c.total)) - entropy.Log2(uint64(c.use[payee]))
		asRegular := entropy.Log2(uint64(len(payees))) - entropy.Log2(uint64(count))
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
