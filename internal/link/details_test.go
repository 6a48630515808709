package link

import (
	"bytes"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/ledger/closing"
)

// bankDetails is the bytes of a UETR and an invoice number, with text on half the payments.
const bankDetails = 30

// fakeDetails is an outpost's details at one moment. Every so many of its entries have some for each other outpost.
type fakeDetails struct {
	*outpost
	count     entry.Number
	committed routeSets
	closings  closing.Closings
	silent    bool
}

func (o *outpost) details() fakeDetails {
	return fakeDetails{o, o.streams().Count(o.id), o.parcels, o.holdings.Incarnations.Closings, o.holdings.Recovering}
}

// payEvery is how many entries of another outpost there are for each with details for this one. It is 15 for Mars.
func (w *world) payEvery(to entry.Outpost) entry.Number {
	return entry.Number(float64(max(w.rareDetails, 1)) * 2.3 / share(to))
}

// lastDetailed is the last of some entries that has details for an outpost.
func (w *world) lastDetailed(count entry.Number, to entry.Outpost) entry.Number {
	return count - count%w.payEvery(to)
}

func (d fakeDetails) Parcels() []parcel.Held {
	held := slices.Clone(d.committed)
	for to := range entry.Outpost(len(d.outposts)) {
		if last := d.lastDetailed(d.count, to); to != d.id && last > 0 && !d.silent {
			held = append(held, parcel.Held{Route: parcel.Route{Stream: d.id, To: to}, Numbers: []entry.Range{{First: 1, Last: last}}})
		}
	}
	return held
}

func (d fakeDetails) Parcel(to entry.Outpost, first, last entry.Number) (parcel.Parcel, error) {
	if first == 0 || first > last || last > d.count || d.silent {
		return parcel.Parcel{}, fmt.Errorf("no parcel from %d to %d", first, last)
	}
	last = min(last, first-1+d.payEvery(to)*entry.Number(len(noise)/2/d.detailBytes))
	p := parcel.Parcel{Route: parcel.Route{Stream: d.id, To: to}, Incarnation: d.closings.Incarnation(d.id, first), Range: entry.Range{First: first, Last: last}}
	for _, c := range d.closings {
		if cut, ok := c.Cut(d.id); ok && cut.Count >= first {
			p.Last = min(p.Last, cut.Count)
		}
	}
	p.Body = d.fakeBody(p)
	return p, nil
}

func (w *world) fakeBody(p parcel.Parcel) []byte {
	every := w.payEvery(p.To)
	return noise[(int(p.First)*31+int(p.Stream)*7+int(p.To)+int(p.Incarnation))%(1<<14):][:int(p.Last/every-(p.First-1)/every)*w.detailBytes]
}

func (o *outpost) commitParcels(in Inbound) {
	closings := o.holdings.Incarnations.Closings
	for _, p := range in.Parcels {
		if p.To != o.id || !bytes.Equal(p.Body, o.fakeBody(p)) {
			o.t.Fatalf("%d got a damaged parcel, or another's: %v %v", o.id, p.Route, p.Range)
		}
		if in.LastClosing != closings.ID() {
			continue
		}
		if closings.Lost(entry.ID{Stream: p.Stream, Incarnation: p.Incarnation, Number: p.Last}) {
			o.t.Fatalf("%d got a parcel for entries that were lost: %v %v", o.id, p.Route, p.Range)
		}
		o.parcels, o.parcelBytes = o.parcels.with(p), o.parcelBytes+len(p.Body)
	}
}

// detailed gives a test of whether some outposts have the details of all the entries that exist now.
func (w *world) detailed(at ...entry.Outpost) func() bool {
	var counts []entry.Number
	for _, o := range w.outposts {
		counts = append(counts, o.streams().Count(o.id))
	}
	return func() bool {
		for _, to := range at {
			for s, count := range counts {
				route := parcel.Route{Stream: entry.Outpost(s), To: to}
				if route.Stream != to && w.outposts[to].parcels.of(route).Prefix() < w.lastDetailed(count, to) {
					return false
				}
			}
		}
		return true
	}
}
