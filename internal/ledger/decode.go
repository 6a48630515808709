package ledger

import (
	"bytes"
	"encoding/json"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// command is a command as read from the log. It is read whole before any of it
// is applied, so that one with an unknown part changes nothing (R13).
type command struct {
	format  Format
	kind    byte
	reading entry.Time
	body    []byte

	// One of these is set, by kind.
	batches []loggedBatch
	step    *Step
	control *Control
}

// readHeader reads a command up to its body.
func readHeader(data []byte) (c command, err error) {
	r := wire.Reader{Rest: data}
	if c.format, err = readFormat("a command in the log", r.Byte()); err != nil {
		return c, err
	}
	c.kind, c.reading = r.Byte(), entry.Time(r.Int())
	c.body = r.Rest
	return c, r.Err()
}

// readCommand needs no state, so any loop may call it.
func readCommand(m membership, data []byte, space *batchSpace) (c command, err error) {
	if c, err = readHeader(data); err != nil {
		return c, err
	}
	switch c.kind {
	case batchesCommand:
		c.batches, err = space.read(&wire.Reader{Rest: c.body}, c.format, m.home)
	case stepCommand:
		c.step, err = readStep(c.body, c.format, m.outposts)
	case deliveryCommand:
		if c.format < Format3 {
			return c, unknown("the kind %d", c.kind)
		}
		c.step, err = readStep(c.body, c.format, m.outposts)
	case controlCommand:
		c.control, err = readControl(c.body, c.format)
	case tailCommand:
	default:
		err = unknown("the kind %d", c.kind)
	}
	return c, err
}

func readControl(body []byte, format Format) (*Control, error) {
	if err := checkControl(format, body); err != nil {
		return nil, err
	}
	c := new(Control)
	if err := decodeStrictly(body, c); err != nil {
		return nil, err
	}
	if c.Part != nil && format < Format5 {
		return nil, unknown("a part's command in version %d", format)
	}
	return c, nil
}

func decodeStrictly(body []byte, into any) error {
	d := json.NewDecoder(bytes.NewReader(body))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if err == nil {
		return nil
	}
	return unknown("a control that this release can't read (%s)", strings.TrimPrefix(err.Error(), "json: "))
}
