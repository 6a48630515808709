package block

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/habit"
	"meridian.example/meridian/internal/storage/block/lookup"
)

// ErrModel is the error of decoding without the model that encoded.
var ErrModel = errors.New("block was coded with another model")

const maxRegulars = 16 // payees for each payer

// Model is what a Trainer learnt of a stream. It is safe for concurrent use.
type Model struct {
	format         Format
	payers, payees lookup.RankTable // most used first
	// The payer of rank r has the payees regulars[regularsAt[r]:regularsAt[r+1]].
	// Padding lets the decoder read any place of any payer unchecked.
	regularsAt []uint32
	regulars   []lookup.Rank
	templates  [][]byte
	tag        [4]byte // the stored form's checksum; blocks carry it
	size       int

	// Version 1 leaves these empty.
	words [][]byte // of templates, most used first
	habit.Model

	// The search tables are built on first use. Only encoding needs them, and old models are
	// used only to decode.
	searchable sync.Once
	wordPlaces map[string]int
}

// noModel is an empty model. Plain blocks are coded with it, so they need no separate code
// path.
var noModel = (&Model{
	payers:     lookup.RankTable{Accounts: []entry.Account{0}},
	payees:     lookup.RankTable{Accounts: []entry.Account{0}},
	regularsAt: []uint32{0, 0},
	Model:      habit.Model{Habits: habit.None},
}).finish(nil)

func (m *Model) prepare() {
	m.searchable.Do(func() {
		if m.Habits.Empty() { // or else decoders are using the index already
			m.payers.Index()
		}
		m.payees.Index()
		m.TemplatePlaces, m.wordPlaces = placesOf(m.templates), placesOf(m.words)
		m.Habits.Prepare()
	})
}

// HasHabits reports whether the traffic that trained m had habits. Its blocks are then several
// times slower to decode. A nil model has none.
func (m *Model) HasHabits() bool { return m != nil && !m.Habits.Empty() }

// Size is about the most memory that m takes, with the tables that encoding adds. A nil model takes little.
func (m *Model) Size() int {
	if m == nil {
		return 1 << 10
	}
	return m.size
}

func (m *Model) measure() int {
	size := 24*len(m.payers.Accounts) + 12*len(m.payees.Accounts) + 2*len(m.regulars) + m.Habits.Size()
	for _, text := range slices.Concat(m.templates, m.words) {
		size += 80 + 2*len(text)
	}
	return 1<<10 + size
}

func placesOf(texts [][]byte) map[string]int {
	places := make(map[string]int, len(texts))
	for place, text := range texts {
		places[string(text)] = place
	}
	return places
}

// regularList is where one payer's payees are in Model.regulars.
type regularList struct{ start, end uint32 }

func (m *Model) regularsOf(payer lookup.Rank) regularList {
	return regularList{m.regularsAt[payer], m.regularsAt[int(payer)+1]}
}

// findRegulars gives each payee's place in its list, or maxRegulars. It
// compares four ranks a word, and doesn't branch on them.
func (m *Model) findRegulars(places []byte, lists []regularList, payees []lookup.Rank) {
	for i, l := range lists {
		// Touch each list first, so that the cache misses overlap. The value is overwritten
		// below.
		places[i] = byte(m.regulars[l.start] + m.regulars[l.end])
	}
	for i, l := range lists {
		list, wanted := (*[maxRegulars]lookup.Rank)(m.regulars[l.start:]), uint64(payees[i])*eachRank
		found := matches(list[0:4], wanted) | matches(list[4:8], wanted)<<4 | matches(list[8:12], wanted)<<8 | matches(list[12:16], wanted)<<12
		places[i] = byte(bits.TrailingZeros64(found&(1<<((l.end-l.start)&63)-1) | 1<<maxRegulars))
	}
}

const eachRank = 0x0001_0001_0001_0001

// matches compares four ranks with the wanted one, which is repeated in each quarter of the
// word. The lowest set bit of the result is the index of the first match.
func matches(four []lookup.Rank, wanted uint64) uint64 {
	x := wanted ^ (uint64(four[0]) | uint64(four[1])<<16 | uint64(four[2])<<32 | uint64(four[3])<<48)
	return (x - eachRank) &^ x & (eachRank << 15) * (1 | 1<<15 | 1<<30 | 1<<45) >> 60
}

// MarshalBinary gives the model's stored form, without a checksum. It never fails.
func (m *Model) MarshalBinary() ([]byte, error) { return m.stored(), nil }

func (m *Model) stored() []byte {
	data := make([]byte, 0, 1024+5*len(m.payers.Accounts)+4*len(m.payees.Accounts)+2*len(m.regulars))
	data = appendAccounts(append(data, byte(m.format)), m.payers.Accounts[1:])
	data = appendAccounts(data, m.payees.Accounts[1:])
	for payer := 1; payer < len(m.payers.Accounts); payer++ {
		list := m.regularsOf(lookup.Rank(payer))
		regulars := m.regulars[list.start:list.end]
		data = append(data, byte(len(regulars)))
		for _, payee := range regulars {
			data = binary.LittleEndian.AppendUint16(data, payee)
		}
	}
	if data = appendTexts(data, m.templates); m.format >= Format2 {
		data = m.Habits.Append(appendTexts(data, m.words))
	}
	return data
}

func appendTexts(dst []byte, texts [][]byte) []byte {
	dst = wire.Uint(dst, len(texts))
	for _, text := range texts {
		dst = wire.Bytes(dst, text)
	}
	return dst
}

func readTexts(r *wire.Reader, most int) (texts [][]byte) {
	for range r.Below(uint64(most) + 1) {
		texts = append(texts, slices.Clone(r.Bytes()))
	}
	return texts
}

// finish pads the regulars and tags the model, given its stored form.
func (m *Model) finish(stored []byte) *Model {
	m.Ranked = [2]*lookup.RankTable{&m.payers, &m.payees}
	m.regulars = slices.Concat(m.regulars, make([]lookup.Rank, maxRegulars))
	binary.LittleEndian.PutUint32(m.tag[:], disk.Sum(stored))
	m.size = m.measure()
	return m
}

// appendAccounts stores each account as its difference from the one before. Accounts that are
// used equally often are ranked by number, so most differences are small.
func appendAccounts(dst []byte, accounts []entry.Account) []byte {
	dst = wire.Uint(dst, len(accounts))
	var last entry.Account
	for _, a := range accounts {
		dst, last = wire.Uint(dst, a-last), a
	}
	return dst
}

func readAccounts(r *wire.Reader) []entry.Account {
	n := r.Count()
	if n > lookup.MaxRank {
		r.Fail()
		n = 0
	}
	accounts := make([]entry.Account, 1+n)
	for i := range n {
		accounts[i+1] = accounts[i] + entry.Account(r.Below(math.MaxUint32+1))
	}
	return accounts
}

// UnmarshalModel reads what MarshalBinary wrote. It keeps no reference to data.
func UnmarshalModel(data []byte) (*Model, error) {
	if len(data) == 0 {
		return nil, wire.ErrMalformed
	}
	r, m := wire.Reader{Rest: data[1:]}, &Model{format: Format(data[0])}
	if err := m.format.check("block model"); err != nil {
		return nil, err
	}
	m.payers.Accounts = readAccounts(&r)
	m.payees.Accounts = readAccounts(&r)
	m.regularsAt = make([]uint32, 2, len(m.payers.Accounts)+1)
	m.regulars = make([]lookup.Rank, 0, min(len(r.Rest)/2, maxRegulars*len(m.payers.Accounts)))
	for range len(m.payers.Accounts) - 1 {
		for list := r.Fixed(2 * int(r.Below(maxRegulars+1))); len(list) > 0; list = list[2:] {
			payee := binary.LittleEndian.Uint16(list)
			if payee == 0 || int(payee) >= len(m.payees.Accounts) {
				r.Fail()
			}
			m.regulars = append(m.regulars, payee)
		}
		m.regularsAt = append(m.regularsAt, uint32(len(m.regulars)))
	}
	m.templates, m.Habits = readTexts(&r, templateLimits[m.format].Kept), habit.None
	if m.format >= Format2 {
		m.words = readTexts(&r, wordLimits.Kept)
		m.Habits = habit.Read(&r, &m.payers)
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return m.finish(data), nil
}
