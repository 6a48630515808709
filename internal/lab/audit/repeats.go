package audit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger/closing"
)

const (
	// maxListed bounds the repeats that are named for one restore.
	maxListed = 1000
	// keylessPerPass bounds the memory of a search for repeats to 256 MiB. More entries take more passes over the history.
	keylessPerPass = 16 << 20
)

// Restore is what a history can show of one restore of an outpost. Nothing
// shows whether a request whose refusal was lost has since been accepted.
type Restore struct {
	Outpost string    `json:"outpost"`
	EndedAt time.Time `json:"ended_at"`
	// Keyless entries came back without their keys.
	Keyless uint64 `json:"keyless"`
	// KeysUnknown means that nobody remembers which those were, so none is counted and no repeat is found.
	KeysUnknown bool `json:"keys_unknown,omitempty"`
	// LostAtLeast entries are known to be lost. Later ones may be too.
	LostAtLeast uint64 `json:"lost_at_least"`
	// Remade entries were kept with their keys, under new ids.
	Remade uint64 `json:"remade"`
	// PossibleDuplicates counts the later final entries that have the same fields as a keyless one. Each
	// is either a retry that was paid again or a deliberate second payment. Listed has the first few.
	PossibleDuplicates uint64   `json:"possible_duplicates"`
	Listed             []Repeat `json:"listed"`
}

// Repeat is an entry that has the fields of an earlier, keyless one.
type Repeat struct {
	ID          string `json:"id"`
	DuplicateOf string `json:"duplicate_of"`
}

// restores reports on the restores of one outpost, from its history. It goes on from the repeats that are known, and adds to them.
func (a *Audit) restores(ctx context.Context, home entry.Outpost, closings closing.Closings, history *check.Summary, known map[string]savedRepeats) (all []Restore, _ error) {
	status, err := a.Clients[home].GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil || int(home) >= len(status.Outposts) {
		return nil, cmp.Or(err, errors.New("its status is of another network"))
	}
	for _, r := range status.Outposts[home].Restorations {
		keyless := entry.Range{First: entry.Number(r.Backup + 1), Last: entry.Number(r.Recovered)}
		report := newRestore(a.Network.Name(home), r)
		passes := (report.Keyless + keylessPerPass - 1) / keylessPerPass
		name := fmt.Sprint(report.Outpost, " ", r.Backup, " ", r.Recovered)
		before := known[name]
		if before.Through > history.Counts[home] {
			before = savedRepeats{}
		}
		report.PossibleDuplicates, report.Listed = before.Count, append(report.Listed, before.Listed...)
		each := func(visit func(entry.Number, []byte)) error {
			return eachNewOrKeyless(ctx, history, home, keyless, before.Through, visit)
		}
		err := findRepeats(each, keyless, passes, func(repeat, original entry.Number) {
			if report.PossibleDuplicates++; len(report.Listed) < maxListed {
				report.Listed = append(report.Listed, Repeat{a.Network.FormatID(closings.Name(home, repeat)), a.Network.FormatID(closings.Name(home, original))})
			}
		})
		if err != nil {
			return nil, err
		}
		all, known[name] = append(all, report), savedRepeats{history.Counts[home], report.PossibleDuplicates, report.Listed}
	}
	return all, nil
}

// eachNewOrKeyless visits a stream's keyless requests, and those after a number. It reads no other stretch of the history.
func eachNewOrKeyless(ctx context.Context, history *check.Summary, home entry.Outpost, keyless entry.Range, after entry.Number, visit func(entry.Number, []byte)) error {
	if history.Counts[home] <= max(after, keyless.Last) {
		return nil
	}
	for _, s := range history.Stretches {
		has := s.Numbers(home)
		if has.Last < max(has.First, keyless.First) || has.First > keyless.Last && has.Last <= after {
			continue
		}
		packed, err := s.Open(ctx)
		if err != nil {
			return err
		}
		err = eachRequest(packed, home, has.First, func(n entry.Number, fields []byte) {
			if n <= keyless.Last || n > after {
				visit(n, fields)
			}
		})
		if err = errors.Join(err, packed.Close()); err != nil {
			return err
		}
	}
	return nil
}

func newRestore(outpost string, r *api.Restoration) Restore {
	return Restore{
		Outpost: outpost, EndedAt: r.EndedAt.AsTime(), Listed: []Repeat{},
		Keyless: max(r.Recovered, r.Backup) - r.Backup, KeysUnknown: r.KeysUnknown, LostAtLeast: r.LostAtLeast, Remade: r.Remade,
	}
}

// findRepeats reports the entries of a stream that follow the keyless ones and have the
// fields of one. Each pass over the history takes its share of the fields' hashes.
func findRepeats(each func(visit func(entry.Number, []byte)) error, keyless entry.Range, passes uint64, found func(repeat, original entry.Number)) error {
	type original struct {
		hash   uint64
		number entry.Number
	}
	var originals []original
	byHash := func(a, b original) int { return cmp.Compare(a.hash, b.hash) }
	seed := maphash.MakeSeed()
	for pass := range passes {
		originals = originals[:0]
		sorted := false
		err := each(func(n entry.Number, fields []byte) {
			e := original{maphash.Bytes(seed, fields), n}
			switch {
			case n < keyless.First || e.hash%passes != pass:
			case n <= keyless.Last:
				originals = append(originals, e)
			default:
				if !sorted {
					slices.SortFunc(originals, func(a, b original) int { return cmp.Or(byHash(a, b), cmp.Compare(b.number, a.number)) })
					sorted = true
				}
				if i, ok := slices.BinarySearchFunc(originals, e, byHash); ok {
					found(n, originals[i].number)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachRequest visits the entries of one stream, but for freezes, with the part of their
// packed form that the caller chose. Entry.AppendCanonical has the layout.
func eachRequest(history io.Reader, stream entry.Outpost, first entry.Number, visit func(n entry.Number, fields []byte)) error {
	const amountAt, toAt, outpostAt, kindAt, memoBytesAt = 16, 28, 32, 33, 34
	source, record := bufio.NewReaderSize(history, 1<<20), make([]byte, entry.CanonicalHeader+1<<16)
	for n := first - 1; ; {
		if _, err := io.ReadFull(source, record[:entry.CanonicalHeader]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size := entry.CanonicalHeader + int(binary.LittleEndian.Uint16(record[memoBytesAt:]))
		if _, err := io.ReadFull(source, record[entry.CanonicalHeader:size]); err != nil {
			return err
		}
		if entry.Outpost(record[outpostAt]) != stream {
			continue
		}
		n++
		// A repeat has other marks if it is outside a batch, or its date is in no doubt.
		extras, memo, _ := entry.Parts(record[:size])
		size, record[kindAt] = memoBytesAt+copy(record[memoBytesAt:], memo), record[kindAt]&^entry.Extended
		switch entry.Kind(record[kindAt]) {
		case entry.Freeze, entry.Release, entry.Cover, entry.Void, entry.Decline:
			continue
		case entry.Hold, entry.Limit, entry.Ask:
			binary.LittleEndian.PutUint64(record[amountAt:], uint64(extras.Fields().Sum))
		case entry.Open: // a repeat takes the next free number
			clear(record[toAt:outpostAt])
		}
		visit(n, record[amountAt:size])
	}
}
