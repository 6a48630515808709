package service

import (
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/service/rpc"
)

// wording turns the ledger's values into the API's messages and cursors.
type wording struct{ *local }

// missionTime clamps t to what a stamp can hold. It is never 0, which the ledger reads as "no bound".
func missionTime(t *timestamppb.Timestamp) entry.Time {
	return entry.Time(max(t.AsTime().Sub(time.Unix(0, 0)), 1)) // Sub saturates
}

// stamp is nil for a time that is not set, or that stands for "never".
func stamp[T entry.Time | entry.Stamp](t T) *timestamppb.Timestamp { return entry.Timestamp(t) }

func durationOr(d *durationpb.Duration, otherwise time.Duration) time.Duration {
	if d == nil {
		return otherwise
	}
	return d.AsDuration()
}

func bound(b *api.Bound) ledger.Bound {
	if t := b.GetTime(); t != nil {
		return ledger.Bound{Stamp: entry.Stamp(missionTime(t))}
	}
	if t := b.GetAcceptedAt(); t != nil {
		return ledger.Bound{Accepted: missionTime(t)}
	}
	return ledger.Bound{Position: entry.Position(b.GetPosition())}
}

// endBound is for the end of a period, where position 0 must not be taken for "no end".
func endBound(field string, b *api.Bound) (ledger.Bound, error) {
	end := bound(b)
	if b != nil && end == (ledger.Bound{}) {
		return end, malformed("%s needs a time, or a position from 1", field)
	}
	return end, nil
}

// lastIncluded turns an end into the last point that it includes. A position is included. A time is
// not, since the entries that bear that time belong to the period that starts there.
func lastIncluded(end ledger.Bound) ledger.Bound {
	if end.Stamp > 1 {
		end.Stamp--
	}
	if end.Accepted > 1 {
		end.Accepted--
	}
	return end
}

func period(since, until *api.Bound) (ledger.Period, error) {
	end, err := endBound("until", until)
	return ledger.Period{Since: bound(since), Until: end}, err
}

func pageSize(limit uint32, byDefault, most int) (int, error) {
	if limit > uint32(most) {
		return 0, rpc.Problemf(api.ReasonTooLarge, "a page holds at most %d entries", most)
	}
	if limit == 0 {
		return byDefault, nil
	}
	return int(limit), nil
}

func (s *wording) entry(row *ledger.Row) *api.Entry { return s.entries([]ledger.Row{*row})[0] }

// entrySpace is an entry with its two usual times.
type entrySpace struct {
	api.Entry
	stamp, acceptedAt timestamppb.Timestamp
}

// entries converts a page in a few allocations, however many rows it has.
func (s *wording) entries(rows []ledger.Row) []*api.Entry {
	out := make([]*api.Entry, len(rows))
	_ = rpc.InParts(len(rows), func(first, end int) error { // no part fails
		const usualNameBytes = 48
		var names strings.Builder
		names.Grow((end - first) * usualNameBytes)
		slab := make([]entrySpace, end-first)
		for i := range slab {
			s.fillEntry(&slab[i], &rows[first+i], &names)
			out[first+i] = &slab[i].Entry
		}
		return nil
	})
	return out
}

func (s *wording) fillEntry(e *entrySpace, row *ledger.Row, names *strings.Builder) {
	var space [96]byte
	keep := func(name []byte) string {
		names.Write(name)
		return names.String()[names.Len()-len(name):]
	}
	at := func(t *timestamppb.Timestamp, nanoseconds int64) *timestamppb.Timestamp {
		t.Seconds, t.Nanos = nanoseconds/1e9, int32(nanoseconds%1e9)
		return t
	}
	e.Entry = api.Entry{
		Position:    uint64(row.Position),
		Stamp:       at(&e.stamp, int64(row.Stamp)),
		Outpost:     s.net().Name(row.Outpost),
		Number:      uint64(row.Number),
		Kind:        row.Kind.String(),
		From:        keep(s.net().AppendAccount(space[:0], row.From)),
		To:          keep(s.net().AppendAccount(space[:0], row.To)),
		AmountMinor: int64(row.Amount),
		Memo:        row.Memo,
		AcceptedAt:  at(&e.acceptedAt, int64(row.AcceptedAt)),
		Id:          keep(s.net().AppendID(space[:0], row.ID())),
		State:       row.State.String(),
		DateInDoubt: row.DateInDoubt(entry.TimeOf(s.net().Genesis)),
		ReleaseAt:   stamp(row.ReleaseAt()),
		Unreleased:  row.Unreleased,
		Extra:       row.Extras.String(),
		Key:         row.Key,
		SpendableBy: stamp(row.SpendableBy),
	}
	if row.DetailsState != entry.NoDetails {
		uetr, _ := row.Details.UETR.AppendText(space[:0]) // it can't fail
		e.Details, e.Uetr, e.EndToEndId, e.Remittance = row.DetailsState.String(), keep(uetr), row.Details.EndToEndID, row.Details.Remittance
	}
	s.describeTerms(row, &e.Entry)
}

// each converts every item of a slice.
func each[In, Out any](items []In, convert func(*In) Out) []Out {
	out := make([]Out, len(items))
	for i := range items {
		out[i] = convert(&items[i])
	}
	return out
}
