package detailing

import (
	"math"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/storage/detaillog"
)

// Names is what the ledger knows, at one time, of how entries are named.
type Names struct {
	Home     entry.Outpost
	Closings closing.Closings
	// Drops leads from the own stream's numbers to their serials.
	Drops recovery.Drops
	// Retired outposts send no more parcels.
	Retired entry.Outposts
}

// endless is above every entry's number.
const endless entry.Number = math.MaxInt64 / 4

// life gives the incarnation of a stream's number n, and the last number that has it.
func (names *Names) life(s entry.Outpost, n entry.Number) (entry.Incarnation, entry.Number) {
	opener, cut := names.Closings.Opener(s, n)
	return cut.Opens, min(names.Closings[opener+1:].Kept(s), endless)
}

// Moment is the details at one time. It never changes, and needs no lock.
type Moment struct {
	Names
	log     *detaillog.Log
	covered coverage
}

// At gives the details as they are now. It needs the ledger's lock, or the apply loop.
func (s *State) At(names Names) Moment { return Moment{names, &s.Log, s.covered} }

// Settled gives the numbers of another outpost's stream whose details for this outpost are not pending.
func (m *Moment) Settled(s entry.Outpost) spans.Set {
	if m.Retired.Has(s) {
		return spans.Set{{First: 1, Last: endless}}
	}
	return m.committed(s)
}

// committed gives the numbers of a stream that parcels have covered, each under the incarnation that it has now.
func (m *Moment) committed(s entry.Outpost) (all spans.Set) {
	for first := entry.Number(1); first <= endless && len(m.covered) > 0; {
		incarnation, last := m.life(s, first)
		numbers := m.covered.of(s, incarnation)
		if first == 1 && last == endless {
			return numbers
		}
		all, first = all.With(numbers.Within(spans.Set{{First: first, Last: last}})...), last+1
	}
	return all
}

// Finder looks up the details of a moment's entries, for one goroutine.
type Finder struct {
	*Moment
	*detaillog.Reader
}

// Finder makes a finder, which must be closed.
func (m *Moment) Finder() Finder { return Finder{m, m.log.Reader()} }

// Of gives what this outpost knows of the details of an entry that it holds under that id.
func (f Finder) Of(id entry.ID, e *entry.Entry) (d entry.Details, _ entry.DetailsState, _ error) {
	source, key := detaillog.Source{Stream: id.Stream, To: e.To.Home(), Incarnation: id.Incarnation}, uint64(id.Number)
	switch {
	case !e.Extras.Detailed():
		return d, entry.NoDetails, nil
	case id.Stream == f.Home && f.Closings.Name(id.Stream, id.Number) != id: // a restore has dropped it since it was read
		return d, entry.DetailsLost, nil
	case id.Stream == f.Home:
		source, key = ownSource(f.Home, source.To), f.Drops.Serial(id.Number)
	case source.To != f.Home:
		return d, entry.DetailsElsewhere, nil
	case f.covered.of(id.Stream, id.Incarnation).Covers(entry.Range{First: id.Number, Last: id.Number}):
	case f.Retired.Has(id.Stream):
		return d, entry.DetailsLost, nil
	default:
		return d, entry.DetailsPending, nil
	}
	return find(f.Find, source, key, e)
}

func find(lookUp func(detaillog.Source, uint64) (detaillog.Record, bool, error), source detaillog.Source, key uint64, e *entry.Entry) (entry.Details, entry.DetailsState, error) {
	r, found, err := lookUp(source, key)
	if err != nil || !found || !Fits(source, &r, e) {
		return entry.Details{}, entry.DetailsLost, err
	}
	return Detach(r.Details), entry.DetailsPresent, nil
}

// OfOwn gives the details of the own entry that has a serial, or nil if it has none or they are lost. It needs no lock.
func (s *State) OfOwn(serial uint64, e *entry.Entry) (*entry.Details, error) {
	if !e.Extras.Detailed() {
		return nil, nil
	}
	d, _, err := find(s.Log.FindOwn, ownSource(e.From.Home(), e.To.Home()), serial, e)
	return d.OrNil(), err
}

// Detach gives details that keep no others' texts in memory.
func Detach(d entry.Details) entry.Details {
	d.EndToEndID, d.Remittance = strings.Clone(d.EndToEndID), strings.Clone(d.Remittance)
	return d
}

// Fits reports whether a record may be that of an entry.
func Fits(source detaillog.Source, r *detaillog.Record, e *entry.Entry) bool {
	return e.Extras.Detailed() && e.To.Home() == source.To && (source.Stream == source.To || r.Check == checkOf(e))
}

// Number gives the number of the entry that a record names, unless a restore has dropped that entry.
func (m *Moment) Number(source detaillog.Source, r *detaillog.Record) (entry.Number, bool) {
	if source.Stream == m.Home {
		return m.Drops.Number(r.Key)
	}
	n := entry.Number(r.Key)
	return n, m.Closings.Incarnation(source.Stream, n) == source.Incarnation && m.covered.of(source.Stream, source.Incarnation).Covers(entry.Range{First: n, Last: n})
}

// lastCut is the count at which a closing last cut a stream, or 0.
func lastCut(closings closing.Closings, s entry.Outpost) entry.Number {
	for _, c := range slices.Backward(closings) {
		if cut, ok := c.Cut(s); ok {
			return cut.Count
		}
	}
	return 0
}
