package streamstore

import (
	"errors"
	"slices"
	"sort"

	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/block"
)

// naive is what a store should know of one stream, with a flag for each entry.
type naive struct {
	*truth
	held          entry.Number
	offered, seen []bool // by number
}

func newNaive(s *truth) *naive {
	return &naive{truth: s, offered: make([]bool, s.count()+2), seen: make([]bool, s.count()+2)}
}

func (m *naive) clone() *naive {
	return &naive{m.truth, m.held, slices.Clone(m.offered), slices.Clone(m.seen)}
}

func (m *naive) ahead() (ranges []entry.Range) {
	for n := m.held + 1; n <= m.count(); n++ {
		if !m.offered[n] {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].Last == n-1 {
			ranges[last].Last = n
		} else {
			ranges = append(ranges, entry.Range{First: n, Last: n})
		}
	}
	return ranges
}

func (m *naive) postings(a entry.Account, within entry.Range) (all []Posting) {
	for n := max(within.First, 1); n <= min(within.Last, m.count()); n++ {
		e := &m.entries[n-1]
		if n <= m.held && (e.From == a || e.To == a) || m.seen[n] && e.To == a && a.Home() == 0 {
			all = append(all, Posting{n, *e})
		}
	}
	return all
}

// absorb checks an OfferResult against the pieces that were offered, and applies it to the
// model.
func absorb(t failer, streams []*naive, pieces []block.Piece, budget int, in OfferResult) {
	if len(in.Forks) > 0 {
		t.Fatalf("honest pieces fork: %v", in.Forks)
	}
	for _, r := range slices.Concat(in.Seen, in.Held) {
		if r.Count == 0 || !slices.Equal(r.Entries.Unpack(nil), streams[r.Stream].entries[r.First-1:][:r.Count]) {
			t.Fatalf("stream %d has a wrong run at %d", r.Stream, r.First)
		}
	}
	for _, r := range in.Seen {
		for i := range r.Count {
			seen := &streams[r.Stream].seen[int(r.First)+i]
			if *seen {
				t.Fatalf("entry %d of stream %d is seen twice", int(r.First)+i, r.Stream)
			}
			*seen = true
		}
	}
	taken := 0
	for _, r := range in.Held {
		m := streams[r.Stream]
		if r.First != m.held+1 || slices.Contains(m.seen[r.First:][:r.Count], false) {
			t.Fatalf("stream %d holds %d, and gains a run at %d that is out of order or unseen", r.Stream, m.held, r.First)
		}
		m.held += entry.Number(r.Count)
		taken += r.Count
	}
	for _, p := range pieces {
		for n := p.First; n <= p.Last(); n++ {
			streams[p.Stream].offered[n] = true
		}
		if !block.NeedsModel(p.Data) && slices.Contains(streams[p.Stream].seen[p.First:p.Last()+1], false) {
			t.Fatalf("the plain piece at %d of stream %d is not seen", p.First, p.Stream)
		}
	}
	more := slices.ContainsFunc(streams, func(m *naive) bool { return m.offered[m.held+1] })
	if in.More != more || more && taken < budget || taken-len(streams)*block.Size > budget {
		t.Fatalf("took %d of a budget of %d; More is %v, and should be %v", taken, budget, in.More, more)
	}
}

// drawNumber favours the edges of blocks and the neighbourhood of the count.
func (m *naive) drawNumber(t *rapid.T) entry.Number {
	n := rapid.OneOf(
		rapid.IntRange(1, len(m.entries)),
		rapid.IntRange(int(m.held)-200, int(m.held)+600),
		rapid.Just(int(m.held)+1),
		rapid.Custom(func(t *rapid.T) int {
			k := int(m.held/block.Size) + rapid.IntRange(-6, 3).Draw(t, "block")
			return k*block.Size + rapid.IntRange(-60, 2).Draw(t, "offset")
		}),
	).Draw(t, "number")
	return entry.Number(min(max(n, 1), len(m.entries)))
}

// compare asks a view every kind of question about the stream.
func (m *naive) compare(t *rapid.T, v *View) {
	if got := v.Count(m.id); got != m.held || m.held > 0 && v.LastStamp(m.id) != m.entries[m.held-1].Stamp {
		t.Fatalf("stream %d has %d entries, want %d, or a wrong last stamp", m.id, got, m.held)
	}
	if got, want := v.Ahead(m.id), m.ahead(); !slices.Equal(got, want) {
		t.Fatalf("stream %d is ahead by %v, want %v", m.id, got, want)
	}
	n, other := m.drawNumber(t), m.drawNumber(t)
	e, found, err := v.Get(m.id, n)
	if err != nil || found != m.seen[n] || found && e != m.entries[n-1] {
		t.Fatalf("Get(%d, %d) = %v, %v, %v", m.id, n, e, found, err)
	}
	m.compareMentions(t, v, n, other)

	stamp := m.entries[n-1].Stamp + entry.Stamp(rapid.IntRange(-1, 1).Draw(t, "nudge"))
	want := sort.Search(int(m.held), func(i int) bool { return m.entries[i].Stamp > stamp })
	if got, err := v.CountAt(m.id, stamp); err != nil || int(got) != want {
		t.Fatalf("CountAt(%d, %d) = %d, %v; want %d", m.id, stamp, got, err, want)
	}
	if low, high := v.StampNear(m.id, min(n, other)), v.StampNear(m.id, max(n, other)); low > high ||
		m.held > 0 && (low < m.entries[0].Stamp || high > v.LastStamp(m.id)) {
		t.Fatalf("stamps near %d and %d are %d and %d", n, other, low, high)
	}
	m.comparePiece(t, v, n, max(n, other))
	if n > m.held {
		return
	}
	if got, err := v.Read(m.id, n); err != nil || !slices.Equal(got, m.slice(n, min(m.held, lastOf(block.Of(n))))) {
		t.Fatalf("Read(%d, %d) gives %d entries, %v", m.id, n, len(got), err)
	}
	if got, err := v.Chain(m.id, n); err != nil || got != m.chain(n) {
		t.Fatalf("Chain(%d, %d) = %x, %v", m.id, n, got, err)
	}
}

func (m *naive) compareMentions(t *rapid.T, v *View, n, other entry.Number) {
	e := m.entries[n-1]
	a := rapid.SampledFrom([]entry.Account{e.From, e.To, people.Accounts(0)[0], entry.NewAccount(2, 99999)}).Draw(t, "account")
	within := rapid.SampledFrom([]entry.Range{everything, {First: n, Last: other}, {Last: n}}).Draw(t, "within")
	newestFirst, rows := rapid.Bool().Draw(t, "newest first"), rapid.SampledFrom([]int{1, 50, 1 << 30}).Draw(t, "rows")
	want := m.postings(a, within)
	if newestFirst {
		slices.Reverse(want)
	}
	var got []Posting
	for posting, err := range v.Postings(m.id, a, within, newestFirst) {
		check(t, err)
		if got = append(got, posting); len(got) == rows {
			break
		}
	}
	if want = want[:min(rows, len(want))]; !slices.Equal(got, want) {
		t.Fatalf("stream %d has %d postings of %d in %v, want %d", m.id, len(got), a, within, len(want))
	}
}

func (m *naive) comparePiece(t *rapid.T, v *View, first, last entry.Number) {
	plain := rapid.Bool().Draw(t, "plain")
	got, err := v.Piece(m.id, first, last, plain)
	if first > m.held && !m.offered[first] {
		if !errors.Is(err, ErrNotHeld) {
			t.Fatalf("Piece(%d, %d) of a gap gives %v", m.id, first, err)
		}
		return
	}
	check(t, err)
	want := m.plain(first, min(last, max(m.held, first)))
	if first > m.held {
		want = m.plain(min(got.First, first), max(got.Last(), first))
	}
	if block.NeedsModel(got.Data) && (!plain || !m.seen[first]) {
		want.Data = m.blocks[block.Of(first)].Data
	}
	if !slices.Equal(got.Append(nil), want.Append(nil)) {
		t.Fatalf("Piece(%d, %d, %d, %v) is wrong: %v, want %v", m.id, first, last, plain, got.Range(), want.Range())
	}
}
