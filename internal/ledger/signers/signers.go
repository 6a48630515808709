// Package signers is the part of the ledger that lists the keys with which outposts sign receipts, and how far each replaced key may vouch (R35).
//
// The list only grows, except that a card drops the keys that it ends. So copies of any age can be merged in any order,
// and outposts pass its records to each other until all have the same. Generation 0 is not listed, since the folders have its cards.
package signers

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/ledger/part"
)

// Part is the ledger's part. Its command adds records, whose cards and warrants the leader has checked.
var Part = part.Define[State, List]("signers")

// Record is one generation of an outpost's keys.
type Record struct {
	Outpost entry.Outpost
	Card    keyring.Card
	// Warrant is zero for a generation that the previous release made, which signs nothing.
	Warrant keyring.Warrant `json:",omitzero"`
	// Before is how far the outpost had come once it had stopped signing with earlier generations. It is zero until the outpost has said so.
	Before Reach `json:",omitzero"`
}

// Reach is all that an outpost could vouch for at one moment.
type Reach struct {
	Reading  entry.Time
	Position entry.Position
	// Entries is by stream.
	Entries []entry.Number
}

// Known reports whether r is set.
func (r Reach) Known() bool { return r.Entries != nil }

// or is the further of two. An outpost can set a reach twice, if a restore has lost the first.
func (r Reach) or(other Reach) Reach {
	if len(other.Entries) > len(r.Entries) {
		r, other = other, r
	}
	entries := slices.Clone(r.Entries)
	for s, count := range other.Entries {
		entries[s] = max(entries[s], count)
	}
	return Reach{max(r.Reading, other.Reading), max(r.Position, other.Position), entries}
}

// List is in the order of outposts, and then of generations. It is never changed in place.
type List []Record

func compare(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Outpost, b.Outpost), cmp.Compare(a.Card.Generation, b.Card.Generation))
}

// Of gives one outpost's records.
func (l List) Of(o entry.Outpost) List {
	place := func(o int) int {
		i, _ := slices.BinarySearchFunc(l, o, func(r Record, o int) int { return cmp.Compare(int(r.Outpost), o) })
		return i
	}
	return l[place(int(o)):place(int(o)+1)]
}

// Last is the zero Record if there is none.
func (l List) Last() Record {
	if len(l) == 0 {
		return Record{}
	}
	return l[len(l)-1]
}

// With adds a record, and reports whether that changed anything.
func (l List) With(r Record) (_ List, changed bool) {
	if slices.ContainsFunc(l.Of(r.Outpost), func(has Record) bool { return has.Card.Oldest > r.Card.Generation }) {
		return l, false
	}
	i, found := slices.BinarySearchFunc(l, r, compare)
	after := l[i:]
	if found {
		has := l[i]
		if has.Card.Oldest >= r.Card.Oldest { // two admin folders can sign one generation, and the stricter counts
			r.Card = has.Card
		}
		r.Warrant, r.Before, after = cmp.Or(has.Warrant, r.Warrant), r.Before.or(has.Before), l[i+1:]
		if r.Card == has.Card && r.Warrant == has.Warrant && r.Before.Reading == has.Before.Reading && r.Before.Position == has.Before.Position && slices.Equal(r.Before.Entries, has.Before.Entries) {
			return l, false
		}
	}
	ended := func(has Record) bool { return has.Outpost == r.Outpost && has.Card.Generation < r.Card.Oldest }
	return slices.DeleteFunc(slices.Concat(l[:i], List{r}, after), ended), true
}

// State is the part's state.
type State struct {
	List List `json:",omitempty"`

	text []byte
	sum  uint64
}

// Apply implements part.State.
func (s *State) Apply(_ part.Env, add *List) error {
	for _, r := range *add {
		s.List, _ = s.List.With(r)
	}
	s.text = nil
	return nil
}

// Restore implements part.State. What an old copy knows is still true.
func (*State) Restore(part.Env) {}

// JSON implements part.Cached, since the list gains a record with every rotation for ever.
func (s *State) JSON() (text []byte, hash uint64) {
	if s.text == nil {
		s.text, _ = json.Marshal(s) // it never fails
		s.sum = xxh3.Hash(s.text)
	}
	return s.text, s.sum
}
