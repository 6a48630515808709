package entry

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"unique"
)

// Extra is the fields that few entries have. An outpost sets none until every outpost reads format 5.
type Extra struct {
	// More says that the stream's next entry belongs to the same atomic batch.
	More bool
	// InDoubt says that the outpost's clock may have been behind, so the entry may be later than its date.
	InDoubt bool
	// Release is when the payee may have the money, or 0.
	Release Time
	// Other is an entry that this one refers to, or the zero ID.
	Other ID
	// Last and Final are set in a Release, and make up its Reach with the time above. A return has its reason in Last.
	Last, Final Stamp
	// Sum is an amount that the entry is about and doesn't move, and Until is when a hold or a request to pay expires.
	Sum   Amount
	Until Time
	// OfBank says that the account's bank has made a Freeze, a Limit or a Close, and may undo it. It marks its returns too.
	OfBank bool
	// Detailed, from format 7 on, says that the entry has Details.
	Detailed bool
}

// ExtraFlags says which extra fields an entry has. The values are part of the canonical encoding.
type ExtraFlags uint8

// The flags.
const (
	FlagMore ExtraFlags = 1 << iota
	FlagInDoubt
	FlagRelease
	FlagOther
	FlagReach
	FlagTerms
	FlagOfBank
	FlagDetailed
	AllExtraFlags = FlagMore | FlagInDoubt | FlagRelease | FlagOther | FlagReach | FlagTerms | FlagOfBank | FlagDetailed
)

// The sizes of the canonical encoding of extra fields.
const (
	releaseBytes  = 8
	otherBytes    = 17
	reachBytes    = 16
	termsBytes    = 16
	MaxExtraBytes = 1 + releaseBytes + otherBytes + reachBytes + termsBytes
)

// Flags says which of the fields are set.
func (x Extra) Flags() (f ExtraFlags) {
	if x.More {
		f |= FlagMore
	}
	if x.InDoubt {
		f |= FlagInDoubt
	}
	if x.Release != 0 {
		f |= FlagRelease
	}
	if x.Other != (ID{}) {
		f |= FlagOther
	}
	if x.Last|x.Final != 0 {
		f |= FlagReach
	}
	if x.Sum != 0 || x.Until != 0 {
		f |= FlagTerms
	}
	if x.OfBank {
		f |= FlagOfBank
	}
	if x.Detailed {
		f |= FlagDetailed
	}
	return f
}

// Extras is an Extra as an Entry holds it: in two words, which == compares by value. The zero Extras has no fields.
type Extras struct {
	shared unique.Handle[sharedExtra]
	// release is kept apart, since millions of payments may each have their own, and interning one takes microseconds.
	release Time
}

// sharedExtra is an Extra with no release time, and its flags.
type sharedExtra struct {
	flags ExtraFlags
	Extra
}

// markFlags are the marks: the fields that are nothing but their flags. Every entry of a stream may have some, so they are quick to handle.
const markFlags = FlagMore | FlagInDoubt | FlagOfBank | FlagDetailed

// OnlyMarks reports whether the flags are all that there is to the fields.
func (f ExtraFlags) OnlyMarks() bool { return f&^markFlags == 0 }

// Marks gives the marks among the flags.
func (f ExtraFlags) Marks() Extra {
	return Extra{More: f&FlagMore != 0, InDoubt: f&FlagInDoubt != 0, OfBank: f&FlagOfBank != 0, Detailed: f&FlagDetailed != 0}
}

// PackMarks is Marks and then Pack.
func (f ExtraFlags) PackMarks() Extras { return Extras{shared: marks[f&markFlags]} }

// marks is by flags.
var marks = func() (marks [int(markFlags) + 1]unique.Handle[sharedExtra]) {
	for f := ExtraFlags(1); f <= markFlags; f++ {
		if f.OnlyMarks() {
			marks[f] = unique.Make(sharedExtra{f, f.Marks()})
		}
	}
	return marks
}()

// Pack gives x as an Entry holds it.
func (x Extra) Pack() Extras {
	release := x.Release
	x.Release = 0
	f := x.Flags()
	if f.OnlyMarks() {
		return Extras{marks[f], release}
	}
	return Extras{unique.Make(sharedExtra{f, x}), release}
}

// Flags says which fields are set.
func (x Extras) Flags() (f ExtraFlags) {
	if x.hasShared() {
		f = x.shared.Value().flags
	}
	if x.release != 0 {
		f |= FlagRelease
	}
	return f
}

// None reports whether no field is set.
func (x Extras) None() bool { return x == Extras{} }

// Fields gives the fields.
func (x Extras) Fields() (fields Extra) {
	if x.hasShared() {
		fields = x.shared.Value().Extra
	}
	fields.Release = x.release
	return fields
}

func (x Extras) hasShared() bool { return x.shared != unique.Handle[sharedExtra]{} }

// More is the field of that name.
func (x Extras) More() bool { return x.hasShared() && x.shared.Value().More }

// InDoubt is the field of that name. Readers want Entry.DateInDoubt, which also knows entries of earlier formats.
func (x Extras) InDoubt() bool { return x.hasShared() && x.shared.Value().InDoubt }

// Detailed is the field of that name.
func (x Extras) Detailed() bool { return x.hasShared() && x.shared.Value().Detailed }

// WithDetails gives x with that value of Detailed.
func (x Extras) WithDetails(detailed bool) Extras {
	if f := x.Flags() &^ FlagRelease; detailed && f.OnlyMarks() {
		return Extras{marks[f|FlagDetailed], x.release}
	}
	fields := x.Fields()
	fields.Detailed = detailed
	return fields.Pack()
}

// WithMore gives x with that value of More.
func (x Extras) WithMore(more bool) Extras {
	fields := x.Fields()
	fields.More = more
	return fields.Pack()
}

// WithDoubt gives x with that value of InDoubt.
func (x Extras) WithDoubt(inDoubt bool) Extras {
	fields := x.Fields()
	fields.InDoubt = inDoubt
	return fields.Pack()
}

// Append appends the canonical encoding, which is empty if no field is set. Integers are little-endian:
//
//	flags:1 [release:8] [stream:1 number:8 incarnation:8] [last:8 final:8] [sum:8 until:8]
func (x Extras) Append(dst []byte) []byte {
	if f := x.Flags(); f == 0 {
		return dst
	} else if f.OnlyMarks() {
		return append(dst, byte(f))
	}
	return x.Fields().Append(dst)
}

// Append is Extras.Append for at least one field. It spares packing them, which takes a microsecond if they are new.
func (x Extra) Append(dst []byte) []byte {
	le, flags := binary.LittleEndian, x.Flags()
	if dst = append(dst, byte(flags)); flags&FlagRelease != 0 {
		dst = le.AppendUint64(dst, uint64(x.Release))
	}
	if other := x.Other; flags&FlagOther != 0 {
		dst = le.AppendUint64(le.AppendUint64(append(dst, byte(other.Stream)), uint64(other.Number)), uint64(other.Incarnation))
	}
	if flags&FlagReach != 0 {
		dst = le.AppendUint64(le.AppendUint64(dst, uint64(x.Last)), uint64(x.Final))
	}
	if flags&FlagTerms != 0 {
		dst = le.AppendUint64(le.AppendUint64(dst, uint64(x.Sum)), uint64(x.Until))
	}
	return dst
}

// readExtra reads what Append wrote for at least one field. It reports false for any other bytes.
func readExtra(src []byte) (_ Extra, rest []byte, ok bool) {
	if len(src) == 0 {
		return Extra{}, nil, false
	}
	le, flags, rest := binary.LittleEndian, ExtraFlags(src[0]), src[1:]
	x := flags.Marks()
	if flags&FlagRelease != 0 && len(rest) >= releaseBytes {
		x.Release, rest = Time(le.Uint64(rest)), rest[releaseBytes:]
	}
	if flags&FlagOther != 0 && len(rest) >= otherBytes {
		x.Other, rest = ID{Outpost(rest[0]), Number(le.Uint64(rest[1:])), Incarnation(le.Uint64(rest[9:]))}, rest[otherBytes:]
	}
	if flags&FlagReach != 0 && len(rest) >= reachBytes {
		x.Last, x.Final, rest = Stamp(le.Uint64(rest)), Stamp(le.Uint64(rest[8:])), rest[reachBytes:]
	}
	if flags&FlagTerms != 0 && len(rest) >= termsBytes {
		x.Sum, x.Until, rest = Amount(le.Uint64(rest)), Time(le.Uint64(rest[8:])), rest[termsBytes:]
	}
	return x, rest, flags != 0 && flags == x.Flags()
}

// String is the canonical encoding in hexadecimal.
func (x Extras) String() string { return hex.EncodeToString(x.Append(nil)) }

// MarshalText gives what String does.
func (x Extras) MarshalText() ([]byte, error) { return []byte(x.String()), nil }

var errExtras = errors.New("an entry has extra fields that this release can't read")

// UnmarshalText reads what String gave.
func (x *Extras) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*x = Extras{}
		return nil
	}
	encoded, err := hex.AppendDecode(nil, text)
	read, rest, ok := readExtra(encoded)
	if err != nil || !ok || len(rest) > 0 {
		return errExtras
	}
	*x = read.Pack()
	return nil
}

// WholeBatches is how many of some consecutive entries leave no atomic batch unfinished.
func WholeBatches(entries []Entry) int {
	n := len(entries)
	for n > 0 && entries[n-1].Extras.More() {
		n--
	}
	return n
}
