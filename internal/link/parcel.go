package link

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// A parcel is what a group carries: tagged records, then zeros.
const (
	tagEnd byte = iota
	tagPiece
	tagMark
	tagReport
	tagStage
	tagIncarnation
)

type parcel struct {
	pieces  []block.Piece
	marks   []StreamWatermark
	reports []*report
	labels
}

// report is what an outpost holds and hears. It never changes once made.
type report struct {
	from entry.Outpost
	// rank, seq and turn order an outpost's reports. turn counts those that
	// were made from the same committed state.
	rank, seq, turn uint64
	// made is on this process's clock. It travels as an age, to which each hop
	// adds its light time, so no clocks need agree.
	made       time.Duration
	lag        time.Duration // how long the oldest uncommitted piece had waited
	recovering bool
	held       []spans.Set // by stream
	hears      []hearing
	note       []byte
}

// hearing is the state of one link, as its receiver sees it.
type hearing struct {
	from   entry.Outpost
	lit    bool
	lasted time.Duration // for how long that had been so
	loss   erasure.Loss
}

func (r *report) newerThan(old *report) bool {
	return old == nil || slices.Compare([]uint64{r.rank, r.seq, r.turn}, []uint64{old.rank, old.seq, old.turn}) > 0
}

func (r *report) asNote() PeerStatus {
	return PeerStatus{From: r.from, Rank: r.rank, Seq: r.seq, Recovering: r.recovering, Data: r.note, Holds: r.held}
}

func (r *report) hearing(from entry.Outpost) (hearing, bool) {
	if r != nil {
		for _, h := range r.hears {
			if h.from == from {
				return h, true
			}
		}
	}
	return hearing{}, false
}

// holds is what a report shows of a stream. No report shows nothing.
func (r *report) holds(s entry.Outpost) spans.Set {
	if r == nil {
		return nil
	}
	return r.held[s]
}

func (m StreamWatermark) newerThan(old StreamWatermark) bool {
	order := func(m StreamWatermark) []int64 {
		return []int64{int64(m.Watermark.Time), int64(m.Watermark.Count), int64(m.Clock)}
	}
	return slices.Compare(order(m), order(old)) > 0
}

// slot is a mark's place in a table with each stream's watermark and promise.
func (m StreamWatermark) slot() int {
	if m.Promise {
		return 2*int(m.Stream) + 1
	}
	return 2 * int(m.Stream)
}

func appendPiece(dst []byte, p block.Piece) []byte { return p.Append(append(dst, tagPiece)) }

func appendMark(dst []byte, m StreamWatermark) []byte {
	dst = wire.Bool(wire.Uint(append(dst, tagMark), m.Stream), m.Promise)
	dst = wire.Int(wire.Uint(dst, m.Watermark.Count), m.Watermark.Time)
	return wire.Int(dst, m.Clock-entry.Time(m.Watermark.Time))
}

func readMark(r *wire.Reader, outposts int) StreamWatermark {
	m := StreamWatermark{Stream: readOutpost(r, outposts), Promise: r.Bool()}
	m.Watermark = entry.Watermark{Count: entry.Number(r.Below(math.MaxInt64)), Time: entry.Stamp(r.Int())}
	m.Clock = entry.Time(m.Watermark.Time) + entry.Time(r.Int())
	return m
}

const million = 1e6

func (r *report) append(dst []byte, now time.Duration) []byte {
	dst = wire.Uint(wire.Uint(wire.Uint(wire.Uint(dst, r.from), r.rank), r.seq), r.turn)
	dst = wire.Bool(appendAge(appendAge(dst, now-r.made), r.lag), r.recovering)
	dst = wire.Uint(appendSets(dst, r.held), len(r.hears))
	for _, h := range r.hears {
		dst = appendAge(wire.Bool(wire.Uint(dst, h.from), h.lit), h.lasted)
		dst = wire.Uint(wire.Uint(dst, int(h.loss.Rate*million)), int(h.loss.Burst*100))
	}
	return wire.Bytes(dst, r.note)
}

// readReport takes the time at which the bytes were written.
func readReport(r *wire.Reader, outposts int, written time.Duration) *report {
	p := &report{from: readOutpost(r, outposts), rank: r.Uint(), seq: r.Uint(), turn: r.Uint()}
	p.made, p.lag, p.recovering = written-readAge(r), readAge(r), r.Bool()
	p.held = readSets(r, outposts)
	for range r.Below(uint64(outposts)) {
		h := hearing{from: readOutpost(r, outposts), lit: r.Bool(), lasted: readAge(r)}
		h.loss = erasure.Loss{Rate: float64(r.Below(million)) / million, Burst: float64(r.Below(million)) / 100}
		p.hears = append(p.hears, h)
	}
	p.note = slices.Clone(r.Bytes())
	return p
}

func readOutpost(r *wire.Reader, outposts int) entry.Outpost {
	return entry.Outpost(r.Below(uint64(outposts)))
}

const maxAge = 20 * 365 * 24 * time.Hour

func appendAge(dst []byte, d time.Duration) []byte {
	return wire.Uint(dst, uint64(min(max(d, 0), maxAge).Milliseconds()))
}

func readAge(r *wire.Reader) time.Duration {
	return time.Duration(r.Below(uint64(maxAge.Milliseconds())+1)) * time.Millisecond
}

func appendSets(dst []byte, sets []spans.Set) []byte {
	for _, s := range sets {
		dst = s.Append(dst)
	}
	return dst
}

func readSets(r *wire.Reader, outposts int) []spans.Set {
	sets := make([]spans.Set, outposts)
	for s := range sets {
		sets[s] = spans.Read(r)
	}
	return sets
}

// readParcel copies what it returns, so that one piece can't pin a whole group.
func readParcel(data []byte, outposts int, written time.Duration) (parcel, error) {
	var p parcel
	r := &wire.Reader{Rest: data}
	for len(r.Rest) > 0 {
		switch r.Byte() {
		case tagEnd:
			return p, nil
		case tagPiece:
			piece, rest, err := block.ReadPiece(r.Rest)
			if err != nil || int(piece.Stream) >= outposts {
				return parcel{}, wire.ErrMalformed
			}
			piece.Data, r.Rest = slices.Clone(piece.Data), rest
			p.pieces = append(p.pieces, piece)
		case tagMark:
			p.marks = append(p.marks, readMark(r, outposts))
		case tagReport:
			p.reports = append(p.reports, readReport(r, outposts, written))
		case tagStage:
			readLabel(r, &p.stages, outposts)
		case tagIncarnation:
			readLabel(r, &p.incarnations, outposts)
		default:
			r.Fail()
		}
	}
	return p, r.Err()
}
