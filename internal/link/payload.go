package link

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/block"
)

// A payload is what a stripe carries: records that each start with one of these tags, then zeros
// as padding. Those from tagMeasurements to tagContactsVersion, tagTally and tagParcelReport complete the report that they follow.
const (
	tagEnd byte = iota
	tagPiece
	tagWatermark
	tagReport
	tagStage // skipped, so that the report of an outdated release can be read and its outpost named
	tagIncarnation
	_
	tagMeasurements
	tagKept
	tagMissed
	tagVerdicts
	_
	tagContactsVersion
	tagContactsChunk
	tagAdviceChunk
	tagTally
	tagRoster
	tagParcel
	tagParcelReport
	tagSheaves
)

type payload struct {
	pieces     []block.Piece
	parcels    []parcel.Parcel
	watermarks []StreamWatermark
	reports    []*report
	chunks     []chunk
	advices    []advice.Chunk
	labels     labels
	roster     rosterMark
}

func (m StreamWatermark) newerThan(old StreamWatermark) bool {
	sortKey := func(m StreamWatermark) []int64 {
		return []int64{int64(m.Watermark.Time), int64(m.Watermark.Count), int64(m.Clock)}
	}
	return slices.Compare(sortKey(m), sortKey(old)) > 0
}

// slot is m's index in a table with two places for each stream: its watermark, then its promise.
func (m StreamWatermark) slot() int {
	if m.Promise {
		return 2*int(m.Stream) + 1
	}
	return 2 * int(m.Stream)
}

func appendPiece(dst []byte, p block.Piece) []byte { return p.Append(append(dst, tagPiece)) }

func appendParcel(dst []byte, p parcel.Parcel) []byte { return p.Append(append(dst, tagParcel)) }

// The flags of a watermark.
const (
	promiseFlag = 1 << iota
	inDoubtFlag
)

func appendWatermark(dst []byte, m StreamWatermark) []byte {
	var flags byte
	if m.Promise {
		flags |= promiseFlag
	}
	if m.InDoubt {
		flags |= inDoubtFlag
	}
	dst = append(wire.Uint(append(dst, tagWatermark), m.Stream), flags)
	dst = wire.Int(wire.Uint(dst, m.Watermark.Count), m.Watermark.Time)
	return wire.Int(dst, m.Clock-entry.Time(m.Watermark.Time))
}

func readWatermark(r *wire.Reader, outposts int) StreamWatermark {
	stream, flags := readOutpost(r, outposts), r.Byte()
	m := StreamWatermark{Stream: stream, Promise: flags&promiseFlag != 0, InDoubt: flags&inDoubtFlag != 0}
	m.Watermark = entry.Watermark{Count: entry.Number(r.Below(math.MaxInt64)), Time: entry.Stamp(r.Int())}
	m.Clock = entry.Time(m.Watermark.Time) + entry.Time(r.Int())
	return m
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

// readPayload decodes a payload. It copies the pieces, so that one piece can't keep a whole
// stripe in memory.
func readPayload(data []byte, founders int, written time.Duration) (payload, error) {
	var p payload
	r, outposts := &wire.Reader{Rest: data}, founders
	for len(r.Rest) > 0 {
		switch r.Byte() {
		case tagEnd:
			return p, nil
		case tagPiece:
			piece, rest, err := block.ReadPiece(r.Rest)
			if err != nil {
				return payload{}, wire.ErrMalformed
			}
			piece.Data, r.Rest = slices.Clone(piece.Data), rest
			p.pieces = append(p.pieces, piece)
		case tagParcel:
			read := parcel.Read(r)
			read.Body = slices.Clone(read.Body)
			p.parcels = append(p.parcels, read)
		case tagParcelReport:
			p.lastReport(r).parcels = readParcelReport(r)
		case tagSheaves:
			p.lastReport(r).kept.sheaves = readSheaves(r)
		case tagWatermark:
			p.watermarks = append(p.watermarks, readWatermark(r, outposts))
		case tagReport:
			p.reports = append(p.reports, readReport(r, outposts, written))
		case tagContactsVersion:
			p.lastReport(r).contacts = contacts.ReadVersion(r)
		case tagContactsChunk:
			p.chunks = append(p.chunks, readChunk(r))
		case tagAdviceChunk:
			p.advices = append(p.advices, readAdviceChunk(r, outposts))
		case tagMeasurements:
			p.lastReport(r).readMeasurements(r)
		case tagMissed:
			p.lastReport(r).readMissed(r)
		case tagVerdicts:
			p.lastReport(r).readVerdicts(r)
		case tagTally:
			p.lastReport(r).tally = readTally(r)
		case tagKept:
			p.lastReport(r).kept = readKeptReport(r)
		case tagStage:
			_, _ = r.Uint(), r.Uint()
		case tagIncarnation:
			p.labels.read(r)
		case tagRoster:
			p.roster = readRosterMark(r)
			outposts = p.roster.slots
		default:
			r.Fail()
		}
	}
	return p, r.Err()
}

// lastReport is the report that a record completes. The reader fails if there is none.
func (p *payload) lastReport(r *wire.Reader) *report {
	if len(p.reports) == 0 {
		r.Fail()
		return &report{}
	}
	return p.reports[len(p.reports)-1]
}
