package intake

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/block"
)

// StreamWatermark is a watermark heard of a stream.
type StreamWatermark struct {
	Stream entry.Outpost
	entry.Watermark
	// Clock is carried from Format3 on. Unless it is 0, the entries that the watermark
	// counts are all that the stream's home accepted before then.
	Clock entry.Time
}

// Step is a tick of the clock, with whatever the links have brought.
type Step struct {
	// Limit bounds the entries that the step takes in, and so those that it makes final. It
	// is in the log so that replicas of different releases agree on it.
	Limit    int
	FileLead time.Duration
	// LinkCursor replaces the stored hint, unless it is empty.
	LinkCursor []byte
	Watermarks []StreamWatermark
	Pieces     []block.Piece

	// The rest is carried from Format2 on.

	// LastClosing names the closings that the leader knew of when it gathered the step (R14).
	LastClosing uint64
	// PlannedLead and Promise are what the leader has drawn from the contact plan's favor, or 0.
	PlannedLead time.Duration
	Promise     entry.Time

	// The rest is carried from Format3 on.

	// CommonFormat is the newest format that every outpost has reported reading, as far as the leader knows.
	CommonFormat formats.Format
	// Advices are the encoded chunks of credit advices that the links have brought (R15).
	Advices [][]byte
	// Behind has a bit for each outpost that this one should write advices for. Seconded is the most of
	// the own stream that another outpost with the same closings has reported holding unbroken.
	Behind   uint64
	Seconded entry.Number

	// Confirmed is by outpost: the stamp up to which it has reported all its credits as spendable, or 0 if
	// there is no such report. It must be nil until every outpost reads Format5.
	Confirmed []entry.Stamp

	// KeySeed is a secret that the leader has drawn for the keys' filters, or 0 once the replicas share one. It must be 0 before Format7.
	KeySeed uint64
	// Parcels are the details that the links have brought for this outpost (R26). They must be nil before Format7.
	Parcels []parcel.Parcel
	// Reported is by destination: the numbers from 1 of this outpost's parcels that it has reported committing, under the same closings.
	// Only a leaver needs it, and it must be nil before Format7.
	Reported []entry.Number
}

// These are added to the byte of the common format if Confirmed, KeySeed, or Parcels and Reported follow.
const hasConfirmed, hasKeySeed, hasParcels = 0x80, 0x40, 0x20

// Command encodes s. Its tag is a func(error), called with nil once it is applied.
func (s *Step) Command(format formats.Format, reading entry.Time) []byte {
	return s.command(formats.StepCommand, format, reading)
}

func (s *Step) command(kind byte, format formats.Format, reading entry.Time) []byte {
	size := len(s.LinkCursor) + 32*len(s.Watermarks)
	for _, p := range s.Pieces {
		size += len(p.Data) + 40
	}
	for _, p := range s.Parcels {
		size += len(p.Body) + 40
	}
	return s.Append(formats.Header(format, kind, reading, size+64))
}

// Append appends the body of the step, for any format from 3 on.
func (s *Step) Append(buf []byte) []byte {
	buf = wire.Bytes(wire.Int(wire.Uint(buf, s.Limit), s.FileLead), s.LinkCursor)
	buf = wire.Int(wire.Int(wire.Uint(buf, s.LastClosing), s.PlannedLead), s.Promise)
	flags := len(buf)
	if buf = append(buf, byte(s.CommonFormat)); s.KeySeed != 0 {
		buf[flags] |= hasKeySeed
		buf = wire.Uint(buf, s.KeySeed)
	}
	if len(s.Parcels)+len(s.Reported) > 0 {
		buf[flags] |= hasParcels
		buf = wire.Uint(buf, len(s.Reported))
		for _, n := range s.Reported {
			buf = wire.Uint(buf, n)
		}
		buf = wire.Uint(buf, len(s.Parcels))
	}
	for _, p := range s.Parcels {
		buf = p.Append(buf)
	}
	if s.Confirmed != nil {
		buf[flags] |= hasConfirmed
		buf = wire.Uint(buf, len(s.Confirmed))
	}
	for _, stamp := range s.Confirmed {
		buf = wire.Int(buf, stamp)
	}
	buf = wire.Uint(wire.Uint(buf, s.Behind), s.Seconded)
	buf = wire.Uint(buf, len(s.Advices))
	for _, chunk := range s.Advices {
		buf = wire.Bytes(buf, chunk)
	}
	buf = wire.Uint(buf, len(s.Watermarks))
	for _, m := range s.Watermarks {
		buf = wire.Int(wire.Int(wire.Uint(wire.Uint(buf, m.Stream), m.Count), m.Time), m.Clock)
	}
	for _, p := range s.Pieces {
		buf = p.Append(buf)
	}
	return buf
}

// ReadStep reads a step's or a delivery's body. The result shares its bytes.
func ReadStep(body []byte, format formats.Format, outposts int) (*Step, error) {
	if format >= formats.V5 { // the roster may have grown by the time that the step is applied
		outposts = entry.MaxOutposts
	}
	r := wire.Reader{Rest: body}
	s := &Step{Limit: int(r.Below(1 << 30)), FileLead: time.Duration(r.Int()), LinkCursor: r.Bytes()}
	if format >= formats.V2 {
		s.LastClosing, s.PlannedLead, s.Promise = r.Uint(), time.Duration(r.Int()), entry.Time(r.Int())
	}
	if format >= formats.V3 {
		if s.CommonFormat = formats.Format(r.Byte()); format >= formats.V7 && s.CommonFormat&hasKeySeed != 0 {
			s.CommonFormat, s.KeySeed = s.CommonFormat&^hasKeySeed, r.Uint()
		}
		if format >= formats.V7 && s.CommonFormat&hasParcels != 0 {
			s.CommonFormat &^= hasParcels
			for range r.Below(uint64(outposts) + 1) {
				s.Reported = append(s.Reported, entry.Number(r.Uint()))
			}
			for range r.Count() {
				s.Parcels = append(s.Parcels, parcel.Read(&r))
			}
		}
		if format >= formats.V5 && s.CommonFormat&hasConfirmed != 0 {
			s.CommonFormat &^= hasConfirmed
			for range r.Below(uint64(outposts) + 1) {
				s.Confirmed = append(s.Confirmed, entry.Stamp(r.Int()))
			}
		}
		s.Behind, s.Seconded = r.Uint(), entry.Number(r.Uint())
		for range r.Count() {
			s.Advices = append(s.Advices, r.Bytes())
		}
	}
	for range r.Count() {
		m := StreamWatermark{Stream: entry.Outpost(r.Below(uint64(outposts)))}
		m.Count, m.Time = entry.Number(r.Uint()), entry.Stamp(r.Int())
		if format >= formats.V3 {
			m.Clock = entry.Time(r.Int())
		}
		s.Watermarks = append(s.Watermarks, m)
	}
	for len(r.Rest) > 0 {
		piece, rest, err := block.ReadPiece(r.Rest)
		if err != nil {
			return nil, err
		}
		s.Pieces, r.Rest = append(s.Pieces, piece), rest
	}
	return s, r.Err()
}

// longestStep is the most entries to which a step goes on beyond its limit, since new credits wait for it.
const longestStep = 1 << 20

// FinalLimits bound the entries that the step makes final. limit is above Limit, so that the merge
// keeps up with the intake and finds its blocks still decoded.
//
// Installing costs the same for any step that touches most accounts, so going further saves CPU.
// But the next pieces wait for the step, and so do the outposts that those are relayed to. It
// therefore goes further only while no backlog is arriving (journal/finalizing.md).
func (s *Step) FinalLimits(f formats.Format) (limit, further int) {
	limit = s.Limit + s.Limit/2
	if f < formats.V3 || slices.ContainsFunc(s.Pieces, func(p block.Piece) bool { return p.Count == block.Size }) {
		return limit, 0
	}
	if f >= formats.V7 { // a step that works off parked blocks has a higher limit, and no pieces
		return limit, max(min(4*s.Limit, longestStep)-limit, 0)
	}
	return limit, 4*s.Limit - limit
}
