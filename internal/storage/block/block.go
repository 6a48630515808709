// Package block turns runs of a stream's entries into bytes and back.
//
// Each field of a run is coded by itself, as a column. In version 2, a run whose payments repeat
// earlier ones is coded by its habits instead: see package habit.
//
// A run is either plain or coded with a Model. A plain run is self-contained. Models are never
// sent: both ends derive them from earlier blocks of the stream. Decode gives back exactly the
// entries that Encode was given.
//
// The caller must feed a Trainer exactly the blocks that EpochOf names, in order, and must
// decode with the model that encoded. It must also checksum the bytes: Decode is safe on any
// input, but notices only some damage. docs/formats/blocks.md describes the format.
package block

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block/entropy"
	"meridian.example/meridian/internal/storage/block/habit"
)

// Size is the number of entries in a whole block. Block k, from 0, holds the
// entries k*Size+1 to (k+1)*Size of its stream.
const Size = entropy.MaxColumn

// Of is the block that holds entry n.
func Of(n entry.Number) uint64 { return uint64(n-1) / Size }

// Format is a version of blocks, and of models.
type Format byte

// The versions. A block of version 2 can use a model of either version.
const (
	Format1      Format = 1
	Format2      Format = 2
	NewestFormat        = Format2
)

// check gives disk.ErrVersion unless this release reads f.
func (f Format) check(what string) error {
	if f == Format1 {
		return nil
	}
	return disk.CheckVersion(what, byte(f), byte(NewestFormat))
}

// The first byte of a block has the version in its high half, and flags.
const (
	flagModel  = 1 << 0
	flagText   = 1 << 1
	flagPacked = 1 << 2 // in version 1
	flagHabits = 1 << 2 // in version 2
	flagWhole  = 1 << 3 // Size entries
)

// Encode appends from 1 to Size entries to dst. The result is plain if m is
// nil, and also if m no longer fits the traffic. Any field may have any value,
// but kinds must be below entry.Extended, and memos keep to entry.MaxMemoBytes. It is safe for concurrent use.
func (f Format) Encode(dst []byte, entries []entry.Entry, m *Model) []byte {
	if len(entries) == 0 || len(entries) > Size {
		panic(fmt.Sprintf("block: cannot encode %d entries", len(entries)))
	}
	if m == nil {
		m = noModel
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.format = f
	if f == Format1 || !habit.WorthTrying(entries, &m.Model) {
		return e.encodeFields(dst, entries, m)
	}
	h := &e.habits
	defer h.Release()
	if m.prepare(); !h.Encode(entries, &m.Model) {
		return e.encodeFields(dst, entries, m)
	}
	// Only a block that is in between is worth coding both ways.
	switch repeats := h.Repeats(); {
	case repeats > len(entries)/2 && len(entries) > Size/4:
		return e.encode(dst, entries, m, h)
	case repeats < len(entries)/32:
		return e.encodeFields(dst, entries, m)
	}
	start := len(dst)
	dst = e.encodeFields(dst, entries, m)
	// Habits are slower to decode, so they must save a fiftieth.
	if e.other = e.encode(e.other[:0], entries, m, h); 50*len(e.other) < 49*(len(dst)-start) {
		return append(dst[:start], e.other...)
	}
	return dst
}

// encodeFields writes a block without habits.
func (e *encoder) encodeFields(dst []byte, entries []entry.Entry, m *Model) []byte {
	start := len(dst)
	dst = e.encode(dst, entries, m, nil)
	if m != noModel && e.stale(entries) {
		if e.other = e.encode(e.other[:0], entries, noModel, nil); len(e.other) < len(dst)-start {
			return append(dst[:start], e.other...)
		}
	}
	return dst
}

// Encode is Format1.Encode, whose result every release reads.
func Encode(dst []byte, entries []entry.Entry, m *Model) []byte {
	return Format1.Encode(dst, entries, m)
}

// Decode appends the entries in data to dst, or none on an error. They share
// no memory with data, but their memos are parts of one string, so clone a memo
// that is kept for long. The model is ignored unless NeedsModel(data). It is
// safe for concurrent use.
func Decode(dst []entry.Entry, data []byte, m *Model) ([]entry.Entry, error) {
	d := decoders.Get().(*decoder)
	defer d.release()
	if err := d.decode(data, m); err != nil {
		return dst, err
	}
	out := slices.Grow(dst, d.count)[:len(dst)+d.count]
	d.write(out[len(dst):])
	return out, nil
}

// DecodePacked is Decode for a caller that wants a stream's entries packed. It also counts them.
func DecodePacked(dst entry.Packed, stream entry.Outpost, data []byte, m *Model) (_ entry.Packed, n int, _ error) {
	d := decoders.Get().(*decoder)
	defer d.release()
	if err := d.decode(data, m); err != nil {
		return dst, 0, err
	}
	return d.pack(dst, stream), d.count, nil
}

// Mention is an entry that has some account as its payer or payee, and its index in the run.
type Mention struct {
	Index int
	Entry entry.Entry
}

// Mentions gives the entries in data that mention an account, each with a memo of its own. It is
// quicker than Decode, as it reads no amounts or memos after the last of them. So it notices less damage.
func Mentions(data []byte, m *Model, a entry.Account) (found []Mention, _ error) {
	d := decoders.Get().(*decoder)
	defer d.release()
	if err := d.begin(data, m); err != nil {
		return nil, err
	}
	for i := range d.count {
		if d.payers[i] == a || d.payees[i] == a {
			found = append(found, Mention{Index: i})
		}
	}
	if found == nil {
		return nil, nil
	}
	if err := d.finish(found[len(found)-1].Index + 1); err != nil {
		return nil, err
	}
	d.fill(found)
	return found, nil
}

// DecodeOne gives the entry that has an index in data, sooner than Decode gives them all.
func DecodeOne(data []byte, m *Model, index int) (entry.Entry, error) {
	d := decoders.Get().(*decoder)
	defer d.release()
	err := d.begin(data, m)
	if err == nil && index >= d.count {
		err = wire.ErrMalformed
	} else if err == nil {
		err = d.finish(index + 1)
	}
	if err != nil {
		return entry.Entry{}, err
	}
	one := []Mention{{Index: index}}
	d.fill(one)
	return one[0].Entry, nil
}

// MentionsAmong is Mentions for entries that are decoded already.
func MentionsAmong(entries []entry.Entry, a entry.Account) (found []Mention) {
	for i := range entries {
		if e := &entries[i]; e.From == a || e.To == a {
			found = append(found, Mention{i, *e})
		}
	}
	return found
}

// FormatOf is the version of an encoded block, or 0 if data is empty.
func FormatOf(data []byte) Format {
	if len(data) == 0 {
		return 0
	}
	return Format(data[0] >> 4)
}

// NeedsModel reports whether data can be decoded only with its epoch's model.
func NeedsModel(data []byte) bool { return len(data) > 0 && data[0]&flagModel != 0 }
