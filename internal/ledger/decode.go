package ledger

import (
	"bytes"
	"encoding/json"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/ledger/told"
)

// command is a command as read from the log. It is read whole before any of it
// is applied, so that one with an unknown part changes nothing (R13).
type command struct {
	format  Format
	kind    byte
	reading entry.Time
	inDoubt bool
	body    []byte
	told    *told.Verdicts

	// One of these is set, by kind.
	batches []request.LoggedBatch
	step    *Step
	control *Control
}

// readHeader reads a command up to its body.
func readHeader(data []byte) (c command, err error) {
	r := wire.Reader{Rest: data}
	if c.format, err = formats.Read("a command in the log", r.Byte()); err != nil {
		return c, err
	}
	c.kind, c.reading = r.Byte(), entry.Time(r.Int())
	if c.body = r.Rest; c.format >= Format5 {
		c.kind, c.inDoubt = c.kind&^formats.InDoubt, c.kind&formats.InDoubt != 0
	}
	c.readTold(&r)
	return c, r.Err()
}

// readCommand needs no state, so any loop may call it.
func readCommand(m streams.Membership, data []byte, space *request.BatchSpace) (c command, err error) {
	if c, err = readHeader(data); err != nil {
		return c, err
	}
	switch c.kind {
	case formats.BatchesCommand:
		c.batches, err = space.Read(&wire.Reader{Rest: c.body}, c.format, m.Home)
	case formats.StepCommand:
		c.step, err = intake.ReadStep(c.body, c.format, m.Outposts)
	case formats.DeliveryCommand:
		if c.format < Format3 {
			return c, formats.Unknown("the kind %d", c.kind)
		}
		c.step, err = intake.ReadStep(c.body, c.format, m.Outposts)
	case formats.ControlCommand:
		c.control, err = readControl(c.body)
	case formats.TailCommand:
	default:
		err = formats.Unknown("the kind %d", c.kind)
	}
	return c, err
}

func readControl(body []byte) (*Control, error) {
	c := new(Control)
	return c, decodeStrictly(body, c)
}

func decodeStrictly(body []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(body))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if err == nil {
		return nil
	}
	return formats.Unknown("a control that this release can't read (%s)", strings.TrimPrefix(err.Error(), "json: "))
}
