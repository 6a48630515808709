package query

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/detailing"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	searchCursor = 'p'
	// searchBlocks is how many blocks one page of a search decodes. It trades the
	// number of calls against how long each keeps a core: about 0.1 s.
	searchBlocks = 512
	// memoBits is the part of a digest that depends on the memo. A search works it
	// out only for the few payments whose payee and amount give the rest.
	memoBits = 8
)

// PaymentDigest is the same for payments that a person would take for the same, whoever pays them.
func PaymentDigest(to entry.Account, amount entry.Amount, memo string) uint32 {
	var space [64]byte
	plain := space[:0]
	for _, r := range norm.NFC.String(memo) {
		if unicode.IsLetter(r) || unicode.IsDigit(r) && r != '0' {
			plain = utf8.AppendRune(plain, unicode.ToLower(r))
		}
	}
	return moneyDigest(to, amount)<<memoBits | uint32(xxh3.Hash(plain))%(1<<memoBits)
}

// AppendDigests adds the digests that find a payment in any letter case: that of its memo, and that of
// its case-folded memo if it is another. Lower case alone keeps ß apart from SS, and ς from Σ.
func AppendDigests(digests []uint32, to entry.Account, amount entry.Amount, memo string) []uint32 {
	digest := PaymentDigest(to, amount, memo)
	digests = append(digests, digest)
	if strings.ContainsFunc(memo, func(r rune) bool { return r >= utf8.RuneSelf }) {
		if folded := PaymentDigest(to, amount, OneI(request.Fold(memo))); folded != digest {
			digests = append(digests, folded)
		}
	}
	return digests
}

// OneI gives case-folded text a plain i for the Turkish ı and İ, which folding keeps apart from I and i.
func OneI(folded string) string {
	return strings.ReplaceAll(strings.ReplaceAll(folded, "ı", "i"), "i\u0307", "i")
}

func moneyDigest(to entry.Account, amount entry.Amount) uint32 {
	return AnyMemoDigest(to, amount) >> memoBits
}

// AnyMemoDigest finds the payments of an amount to a payee, whatever their memos.
func AnyMemoDigest(to entry.Account, amount entry.Amount) uint32 {
	var b [12]byte
	binary.LittleEndian.PutUint32(b[:], uint32(to))
	binary.LittleEndian.PutUint64(b[4:], uint64(amount))
	return uint32(xxh3.Hash(b[:]))
}

// Search asks for the payments of one stream that have one of some digests. One with no memo is also found by its remittance text.
type Search struct {
	Stream  entry.Outpost
	Since   entry.Time // of acceptance
	Digests []uint32   // sorted
	// undatedAreOld says that the stream's entries dated at the genesis are known to be from before Since.
	undatedAreOld bool
	// Sees says whose payments, as payer or payee, may be found. If that is one
	// account, Only names it, and the search reads just the blocks that have it.
	Sees func(entry.Account) bool
	Only entry.Account
	// like, if set, has the payer, payee and amount that a payment must have.
	like *entry.Entry
}

// Like narrows a search to one payer, payee and amount.
func (q *Search) Like(from, to entry.Account, amount entry.Amount) {
	q.Only, q.Digests, q.like = from, []uint32{AnyMemoDigest(to, amount)}, &entry.Entry{From: from, To: to, Amount: amount}
}

// FindPayments gives a page of a search, oldest first. An empty cursor asks for the first.
func (qs *Queries) FindPayments(q Search, cursor []byte, limit int) (Page, error) {
	at := qs.current()
	page := Page{FinalPosition: at.tip.Position}
	if err := q.includeUndated(at.view, qs.Genesis); err != nil {
		return page, err
	}
	// Another outpost's entry may be as recent as the end of its span of doubt. At home, Recent knows the clock's leaps.
	for _, span := range qs.Doubts(q.Since, math.MaxInt64) {
		if span.Stream == q.Stream && q.Stream != qs.Home {
			q.Since = min(q.Since, span.From)
		}
	}
	done, end, err := q.remaining(at, cursor)
	if err != nil {
		return page, err
	}
	f := newFinder(q, &at)
	defer f.details.Close()
	find := f.inAll
	if !q.Only.None() {
		find = f.inAccount
	}
	done, err = find(at.view, entry.Range{First: done + 1, Last: end}, func(n entry.Number, e *entry.Entry) bool {
		page.Rows = append(page.Rows, at.row(q.Stream, n, *e))
		return len(page.Rows) < limit
	})
	if err = cmp.Or(err, f.err); err != nil {
		return page, err
	}
	if err := qs.markCleared(at, page.Rows); err != nil {
		return page, err
	}
	if done < end {
		page.Next = at.encodeCursor(searchCursor, []entry.Number{done, end})
	}
	return page, nil
}

// includeUndated widens a search to the entries dated at the genesis, if they may be recent. An outpost gives that
// date for as long as it can't trust its clock, so the stream shows only that they came before its next entry.
func (q *Search) includeUndated(view *streamstore.View, genesis entry.Time) error {
	if q.undatedAreOld {
		return nil
	}
	undated, err := countAccepted(view, q.Stream, genesis)
	if err != nil {
		return err
	}
	if undated < view.Count(q.Stream) {
		next, err := view.Read(q.Stream, undated+1)
		if err != nil || next[0].AcceptedAt < q.Since {
			return err
		}
	}
	q.Since = min(q.Since, genesis.Reading())
	return nil
}

// remaining gives the entries still to be searched: those after done, up to the end that the first page saw.
func (q *Search) remaining(at moment, cursor []byte) (done, end entry.Number, err error) {
	view := at.view
	if len(cursor) == 0 {
		// No entry is stamped before it was accepted.
		done, err = view.CountAt(q.Stream, entry.Stamp(q.Since)-1)
		return done, view.Count(q.Stream), err
	}
	numbers, cuts, err := at.decodeCursor(searchCursor, cursor, 0, 2)
	if err != nil {
		return 0, 0, err
	}
	if numbers[1] > cuts.Kept(q.Stream) {
		return 0, 0, ErrRestored
	}
	end = min(numbers[1], view.Count(q.Stream))
	return min(numbers[0], end), end, nil
}

// bitFilter is a set that has false members, about one number in 16. It is no
// larger than that needs, since a search spends most of its time on cache misses.
type bitFilter []uint64

func newBitFilter(members int) bitFilter {
	return make(bitFilter, min(1<<bits.Len(uint(members/4+256)), 1<<(32-memoBits)/64))
}

func (f bitFilter) add(n uint32)      { f[int(n/64)&(len(f)-1)] |= 1 << (n % 64) }
func (f bitFilter) has(n uint32) bool { return f[int(n/64)&(len(f)-1)]>>(n%64)&1 != 0 }

// finder tests entries against a search, cheapest test first.
type finder struct {
	Search
	money, whole bitFilter
	details      detailing.Finder
	// err is that of the first details which could not be read.
	err error
}

func newFinder(q Search, at *moment) *finder {
	f := &finder{Search: q, money: newBitFilter(len(q.Digests)), whole: newBitFilter(len(q.Digests)), details: at.details.Finder()}
	for _, digest := range q.Digests {
		f.money.add(digest >> memoBits)
		f.whole.add(digest)
	}
	return f
}

func (f *finder) matches(n entry.Number, e *entry.Entry) bool {
	if e.Kind != entry.Payment || e.AcceptedAt < f.Since || !f.Sees(e.From) && !f.Sees(e.To) {
		return false
	}
	if like := f.like; like != nil {
		return e.From == like.From && e.To == like.To && e.Amount == like.Amount
	}
	return f.wants(AnyMemoDigest(e.To, e.Amount)) || f.wantsText(e, e.Memo) || e.Memo == "" && e.Extras.Detailed() && f.wantsDetails(n, e)
}

func (f *finder) wantsText(e *entry.Entry, text string) bool {
	var space [2]uint32
	return slices.ContainsFunc(AppendDigests(space[:0], e.To, e.Amount, text), f.wants)
}

// wantsDetails is for a payment with no memo, whose remittance text stands in for one. Text that this outpost lacks may be any.
func (f *finder) wantsDetails(n entry.Number, e *entry.Entry) bool {
	money := moneyDigest(e.To, e.Amount)
	if i, _ := slices.BinarySearch(f.Digests, money<<memoBits); i == len(f.Digests) || f.Digests[i]>>memoBits != money {
		return false
	}
	d, state, err := f.details.Of(f.details.Closings.Name(f.Stream, n), e)
	f.err = cmp.Or(f.err, err)
	return state != entry.DetailsPresent || f.wantsText(e, d.Remittance)
}

func (f *finder) wants(digest uint32) bool {
	if !f.whole.has(digest) {
		return false
	}
	_, found := slices.BinarySearch(f.Digests, digest)
	return found
}

// inAccount gives take the matches among one account's entries in a span, until take
// has enough or a page's blocks have been read. It says up to which entry it has looked.
func (f *finder) inAccount(view *streamstore.View, span entry.Range, take func(entry.Number, *entry.Entry) bool) (entry.Number, error) {
	blocks, next := 0, uint64(0)
	for m, err := range view.Postings(f.Stream, f.Only, span, false) {
		if err != nil {
			return 0, err
		}
		if k := block.Of(m.Number); k >= next {
			blocks, next = blocks+1, k+1
		}
		if f.matches(m.Number, &m.Entry) && !take(m.Number, &m.Entry) || blocks > searchBlocks {
			return m.Number, nil
		}
	}
	return span.Last, nil
}

// inAll is inAccount for every entry. It leaves the cache of blocks to finality.
func (f *finder) inAll(view *streamstore.View, span entry.Range, take func(entry.Number, *entry.Entry) bool) (_ entry.Number, err error) {
	space, money := make([]entry.Entry, 0, block.Size), make([]uint32, block.Size)
	n := span.First
	for blocks := 0; n <= span.Last && blocks < searchBlocks; blocks++ {
		var entries []entry.Entry
		if (n-1)%block.Size == 0 && n+block.Size-1 <= span.Last {
			entries, err = view.ReadBlock(f.Stream, block.Of(n), space)
		} else {
			entries, err = view.Read(f.Stream, n)
		}
		if err != nil {
			return 0, err
		}
		// Hashing comes first, so that the filter's cache misses can overlap.
		entries = entries[:min(entry.Number(len(entries)), span.Last-n+1)]
		for i := range entries {
			money[i] = moneyDigest(entries[i].To, entries[i].Amount)
		}
		for i := range entries {
			if f.money.has(money[i]) && f.matches(n, &entries[i]) && !take(n, &entries[i]) {
				return n, nil
			}
			n++
		}
	}
	return n - 1, nil
}

// Recent makes a search include all that may have been accepted in a span of time before now.
func (qs *Queries) Recent(q *Search, now entry.Time, span time.Duration) {
	s := qs.Summary()
	if s.Reading > qs.Genesis { // the clock may have made a leap that is not committed yet
		now = min(now, s.Reading)
	}
	q.Since = s.Running.Back(now, span)
	q.undatedAreOld = q.Stream == qs.Home && s.Running.Dated != 0 && s.Running.Dated < q.Since
}
