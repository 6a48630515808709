package detailing

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/storage/detaillog"
)

// mostRanges bounds the ranges that one incarnation's parcels may leave. A parcel that would leave more comes again,
// once it touches another. It decides what is committed, so it is part of the format.
const mostRanges = 4096

// A text that repeats takes a few bits in its parcel, but is checked, hashed and coded whole. The longest take up to 6 µs a record.
const recordWork, textBytesPerWork = 2, 48

// Arrived is what a step's parcels come to.
type Arrived struct {
	runs []detaillog.Run
	// covered is nil unless it has changed.
	covered coverage
	// Records counts the details that are new, and Refused the parcels whose bodies were not valid.
	Records, Refused int
	// Work is what a replay would spend on them, in units of one entry taken in.
	Work int
}

// News reports whether the parcels covered any new numbers.
func (a *Arrived) News() bool { return a.covered != nil }

// Unpack works out what some parcels add. It runs beside the apply loop, which must Install the result before the next call.
// The first parcel that covers a number wins.
func (m *Moment) Unpack(parcels []parcel.Parcel, outposts int) (a Arrived) {
	var decoder detaillog.Decoder
	covered := m.covered
	for _, p := range parcels {
		incarnation, last := m.life(p.Stream, p.First)
		if p.To != m.Home || p.Stream == m.Home || int(p.Stream) >= outposts || m.Retired.Has(p.Stream) || p.Incarnation != incarnation {
			continue
		}
		had := covered.of(p.Stream, incarnation)
		fresh := spans.Set{{First: p.First, Last: min(p.Last, last)}}.Minus(had)
		has := had.With(fresh...)
		if len(fresh) == 0 || len(has) > max(mostRanges, len(had)) && p.First > 1 {
			continue
		}
		records, valid := open(&decoder, &p)
		for i := range records {
			a.Work += recordWork + (len(records[i].EndToEndID)+len(records[i].Remittance))/textBytesPerWork
		}
		if !valid {
			a.Refused++
			continue
		}
		records = slices.DeleteFunc(records, func(r detaillog.Record) bool {
			return !fresh.Covers(entry.Range{First: entry.Number(r.Key), Last: entry.Number(r.Key)})
		})
		if len(records) > 0 {
			a.runs = append(a.runs, detaillog.NewRun(detaillog.Source{Stream: p.Stream, To: p.To, Incarnation: incarnation}, records))
		}
		covered = covered.with(p.Stream, incarnation, has)
		a.covered, a.Records = covered, a.Records+len(records)
	}
	return a
}

// open gives a parcel's records with their entries' numbers as keys, and reports whether they are in order, in its range and valid.
func open(decoder *detaillog.Decoder, p *parcel.Parcel) ([]detaillog.Record, bool) {
	records, err := decoder.DecodeExcerpt(p.Body)
	var before uint64
	for i := range records {
		r := &records[i]
		if r.Key <= before || r.Key > uint64(p.Last-p.First)+1 || r.Details.Check() != nil {
			return records, false
		}
		before, r.Key = r.Key, r.Key+uint64(p.First)-1
	}
	return records, err == nil
}

// Install gives effect to what Unpack found. It needs the ledger's lock.
func (s *State) Install(a *Arrived) {
	if a.News() {
		for _, run := range a.runs {
			s.Log.AddRun(run)
		}
		s.covered = a.covered
		s.Waiters.Wake()
	}
}
