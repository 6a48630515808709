// Package oldtest rewrites commands as the releases of formats 1 to 4 wrote them, for the tests
// of what replays old logs. The product writes none of those formats.
package oldtest

import (
	"encoding/json"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// Batch gives a batch without the marks that a format lacks, and that Command can't take out.
func Batch(to formats.Format, b *request.Batch) *request.Batch {
	old := *b
	if old.RunKeys = b.RunKeys && to >= formats.V5; to < formats.V6 {
		old.Masks = nil
	}
	return &old
}

// Command gives a command of format 5 in an earlier format, without what that format lacks.
// It leaves any other command as it is, and panics on one that is malformed.
func Command(to formats.Format, command []byte) []byte {
	if to >= formats.V5 || formats.Format(command[0]) != formats.V5 {
		return command
	}
	if to == formats.V4 {
		return append([]byte{byte(to)}, command[1:]...)
	}
	r := wire.Reader{Rest: command[2:]}
	kind, reading := command[1], entry.Time(r.Int())
	var body []byte
	var err error
	switch kind {
	case formats.BatchesCommand:
		for len(r.Rest) > 0 && err == nil {
			body, err = appendBatch(body, &r, to)
		}
	case formats.StepCommand, formats.DeliveryCommand:
		body, err = step(r.Rest, to)
	case formats.ControlCommand:
		var accepted entry.Time
		body, accepted, err = control(r.Rest)
		reading = max(reading, accepted)
	}
	if err != nil {
		panic(fmt.Sprint("oldtest: ", err))
	}
	return append(wire.Int([]byte{byte(to), kind}, reading), body...)
}

// The layout of a batch, as docs/formats/ledger.md has it.
const (
	atomicFlag, rowKeysFlag, allowedFlag, anyPayerFlag = 1, 2, 4, 8
	nameFlag, memoFlag                                 = 64, 128
	verdictBytes                                       = 9
)

func appendBatch(dst []byte, r *wire.Reader, to formats.Format) (_ []byte, err error) {
	token, flags, start := r.Uint(), r.Byte(), r.Rest
	skipKey := func() {
		if err == nil {
			r.Rest, err = new(keys.Key).Read(0, r.Rest)
		}
	}
	named := 0
	for range r.Uint() {
		tag := r.Byte()
		_, _, _ = r.Uint(), r.Uint(), r.Uint()
		if tag&memoFlag != 0 {
			r.Bytes()
		}
		if tag&nameFlag != 0 {
			r.Bytes()
			named++
		}
		if flags&rowKeysFlag != 0 {
			skipKey()
		}
	}
	if flags&atomicFlag != 0 {
		skipKey()
	}
	afterKeys := r.Rest
	if r.Fixed(named * verdictBytes); flags&allowedFlag != 0 {
		for range r.Count() {
			r.Uint()
		}
	}
	kept, flags := start[:len(start)-len(r.Rest)], flags&^anyPayerFlag
	if to == formats.V1 {
		kept, flags = start[:len(start)-len(afterKeys)], flags&^allowedFlag
	}
	if err == nil {
		err = r.Err()
	}
	return append(append(wire.Uint(dst, token), flags), kept...), err
}

func step(body []byte, to formats.Format) ([]byte, error) {
	if to == formats.V3 {
		return body, nil
	}
	s, err := intake.ReadStep(body, formats.V4, entry.MaxOutposts)
	if err != nil {
		return nil, err
	}
	buf := wire.Bytes(wire.Int(wire.Uint(nil, s.Limit), s.FileLead), s.LinkCursor)
	if to == formats.V2 {
		buf = wire.Int(wire.Int(wire.Uint(buf, s.LastClosing), s.PlannedLead), s.Promise)
	}
	buf = wire.Uint(buf, len(s.Watermarks))
	for _, m := range s.Watermarks {
		buf = wire.Int(wire.Uint(wire.Uint(buf, m.Stream), m.Count), m.Time)
	}
	for _, p := range s.Pieces {
		buf = p.Append(buf)
	}
	return buf, nil
}

// control also gives the time that the command accepts, which the earlier formats have as its reading.
func control(body []byte) (_ []byte, accepted entry.Time, err error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(body, &fields); err != nil {
		return nil, 0, err
	}
	if text, ok := fields["Accepted"]; ok {
		if err := json.Unmarshal(text, &accepted); err != nil {
			return nil, 0, err
		}
	}
	for _, name := range []string{"ByLife", "Call", "Accepted"} {
		delete(fields, name)
	}
	body, err = json.Marshal(fields)
	return body, accepted, err
}
