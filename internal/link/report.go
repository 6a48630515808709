package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/erasure"
)

// report says which entries an outpost holds and how well it hears its links. It never changes
// once made.
type report struct {
	from entry.Outpost
	// rank, seq and turn put an outpost's reports in order. turn counts the reports that were made
	// from the same committed state.
	rank, seq, turn uint64
	// made is when the report was made, on this process's clock. It travels as an age, to which
	// each hop adds its light time, so clocks need not agree.
	made       time.Duration
	lag        time.Duration // how long the oldest uncommitted piece had waited
	recovering bool
	held       []spans.Set // by stream
	tally      tally       // it travels in a record of its own
	inbound    []inboundState
	measured   bool // their measurements are known, as they are not in a report that a cursor kept
	status     []byte
	kept       keptReport       // it travels in a record of its own
	parcels    parcelReport     // it travels in a record of its own
	contacts   contacts.Version // of the committed plan; it travels in a record of its own
}

// inboundState is the state of one link, as its receiver sees it.
type inboundState struct {
	from   entry.Outpost
	lit    bool
	lasted time.Duration // for how long that had been so
	// quiet is how long ago the last datagram came. It doesn't travel.
	quiet  time.Duration
	loss   erasure.Loss
	missed slots // the far replicas whose calls don't arrive
	// litInGap is when the link last proved the report's contact plan wrong, or 0. It travels in a record of its own.
	litInGap entry.Time
	measurement
}

// append encodes all but the measurement, which travels in a record of its own.
func (h *inboundState) append(dst []byte) []byte {
	dst = appendAge(wire.Bool(wire.Uint(dst, h.from), h.lit), h.lasted)
	return wire.Uint(wire.Uint(dst, int(h.loss.Rate*million)), int(h.loss.Burst*100))
}

func readInboundState(r *wire.Reader, outposts int) inboundState {
	h := inboundState{from: readOutpost(r, outposts), lit: r.Bool(), lasted: readAge(r), measurement: unmeasured}
	h.loss = erasure.Loss{Rate: float64(r.Below(million)) / million, Burst: float64(r.Below(million)) / 100}
	return h
}

func (r *report) newerThan(old *report) bool {
	return old == nil || slices.Compare([]uint64{r.rank, r.seq, r.turn}, []uint64{old.rank, old.seq, old.turn}) > 0
}

func (r *report) asPeerStatus() PeerStatus {
	return PeerStatus{
		From: r.from, Rank: r.rank, Seq: r.seq, Recovering: r.recovering, Data: r.status, Holds: r.held,
		Parcels: r.parcels.toItself(r.from).held, ParcelsClosing: r.parcels.closing,
	}
}

func (r *report) inboundState(from entry.Outpost) (inboundState, bool) {
	if r != nil {
		for _, h := range r.inbound {
			if h.from == from {
				return h, true
			}
		}
	}
	return inboundState{}, false
}

// holds is the entries of a stream that the report shows. A nil report shows none.
func (r *report) holds(s entry.Outpost) spans.Set {
	if r == nil {
		return nil
	}
	return r.held[s]
}

const million = 1e6

func (r *report) append(dst []byte, now time.Duration) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(wire.Uint(dst, r.from), r.rank), r.seq), r.turn)
	dst = wire.Bool(appendAge(appendAge(dst, now-r.made), r.lag), r.recovering)
	dst = wire.Uint(appendSets(dst, r.held), len(r.inbound))
	for _, h := range r.inbound {
		dst = h.append(dst)
	}
	return wire.Bytes(dst, r.status)
}

// readReport decodes a report. written is when it was encoded, which turns its age into a time.
func readReport(r *wire.Reader, outposts int, written time.Duration) *report {
	p := &report{from: readOutpost(r, outposts), rank: r.Uint(), seq: r.Uint(), turn: r.Uint()}
	p.made, p.lag, p.recovering = written-readAge(r), readAge(r), r.Bool()
	p.held = readSets(r, outposts)
	for range r.Below(uint64(outposts)) {
		p.inbound = append(p.inbound, readInboundState(r, outposts))
	}
	p.status = slices.Clone(r.Bytes())
	return p
}
