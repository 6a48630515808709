package token

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Tally stands for all the tokens that an outpost has revoked, in a few bytes, so that other outposts can remember it.
type Tally struct {
	// Life names the restore after which it was taken. Tallies of one life differ only by later revocations.
	Life       entry.Incarnation `json:",omitempty"`
	Count, Sum uint64
}

// With adds a revocation.
func (t Tally) With(id ID) Tally { return Tally{t.Life, t.Count + 1, t.Sum + uint64(id)} }

// switchesShift is where Count keeps how often the rule of four eyes has been switched. Outposts of format 6 remember that too, without knowing it.
const switchesShift = 40

// Switches is how often the rule has been turned on or off, so it is odd while the rule is on.
func (t Tally) Switches() uint64 { return t.Count >> switchesShift }

// WithSwitches gives t with another such count.
func (t Tally) WithSwitches(n uint64) Tally {
	t.Count = t.Count&(1<<switchesShift-1) | n<<switchesShift
	return t
}

// Adds reports whether t, which is the newer, tells of anything that old doesn't.
func (t Tally) Adds(old Tally) bool {
	return t.Count > 0 && (t.Life != old.Life || t.Count > old.Count)
}

// maxSearched is the longest list whose every part Includes tries, which takes a few milliseconds.
const maxSearched = 20

// Includes reports whether every revocation of other is known to be in t, or else in a list of further ones.
func (t Tally) Includes(other Tally, further []ID) bool {
	t, other = t.WithSwitches(0), other.WithSwitches(0)
	return !other.Adds(t) || t.growsInto(other, further)
}

// IncludesAll reports whether t Includes each of some others.
func (t Tally) IncludesAll(others []Tally, further []ID) bool {
	return !slices.ContainsFunc(others, func(other Tally) bool { return !t.Includes(other, further) })
}

func (t Tally) growsInto(other Tally, further []ID) bool {
	if t.Count >= other.Count || len(further) == 0 {
		return t.Count == other.Count && t.Sum == other.Sum
	}
	return t.With(further[0]).growsInto(other, further[1:]) || len(further) <= maxSearched && t.growsInto(other, further[1:])
}

// Merge adds t to a list of what several outposts remember, and leaves out whatever another implies.
func (t Tally) Merge(list []Tally) []Tally {
	if t.Count == 0 || slices.ContainsFunc(list, func(old Tally) bool { return !t.Adds(old) }) {
		return list
	}
	return append(slices.DeleteFunc(list, func(old Tally) bool { return old.Life == t.Life }), t)
}

// Append encodes t.
func (t Tally) Append(dst []byte) []byte {
	if dst = wire.Uint(dst, t.Count); t.Count == 0 {
		return dst
	}
	return wire.Uint(wire.Uint(dst, t.Life), t.Sum)
}

// ReadTally decodes a tally. The caller checks r for errors.
func ReadTally(r *wire.Reader) (t Tally) {
	if t.Count = r.Uint(); t.Count > 0 {
		t.Life, t.Sum = entry.Incarnation(r.Uint()), r.Uint()
	}
	return t
}
