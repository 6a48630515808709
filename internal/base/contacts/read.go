package contacts

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Options says how a file's names and times are to be read.
type Options struct {
	// Map gives the outpost of each node. A node with an outpost's name needs no entry. Any other node
	// is an error if Map is empty, and is otherwise left out with its contacts.
	Map map[string]string
	// Start is the time that the file's relative times count from.
	Start entry.Time
}

// booking is a contact as a file has it.
type booking struct {
	line       int
	from, to   string // nodes, in lower case
	start, end entry.Time
	origin     entry.Time    // what start was counted from, or start itself if it was absolute
	rate       int64         // or notGiven
	delay      time.Duration // or notGiven
}

// notGiven stands for a rate or delay that is to be taken from the network file.
const notGiven = -1

// LoadFile gives a file's bytes for Read, if it is not too large.
func LoadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxFileBytes+1))
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("%s: %w", path, errTooLarge)
	}
	return data, err
}

var errTooLarge = fmt.Errorf("a contact plan's file may have at most %d MiB", MaxFileBytes>>20)

// ReadFile is LoadFile and then Read.
func ReadFile(path string, n *network.Network, o Options) (p *Plan, notes []string, err error) {
	data, err := LoadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if p, notes, err = Read(data, n, o); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, notes, nil
}

// Read reads a plan from CSV or from ION's commands, as docs/contacts.md describes them. Its notes
// tell the user what was left out or filled in. An error about a part of the file names its line.
func Read(file []byte, n *network.Network, o Options) (p *Plan, notes []string, err error) {
	if len(file) > MaxFileBytes {
		return nil, nil, errTooLarge
	}
	if o.Start < 0 || o.Start > latest {
		return nil, nil, fmt.Errorf("start: %w", errTime)
	}
	nodes, err := newNodeMap(n, o.Map)
	if err != nil {
		return nil, nil, err
	}
	text, err := delimited.ReadText(bytes.NewReader(file))
	if err != nil {
		return nil, nil, fmt.Errorf(`%w; save the plan as plain text, or as "CSV UTF-8" from a spreadsheet`, err)
	}
	if json.Valid([]byte(text)) {
		return nil, nil, fmt.Errorf(`this file is JSON, which is not read; write the plan as ION's "a contact" lines, or as CSV with the header %s`, wantedHeader)
	}
	read := readCSV
	if ionLine.MatchString(text) {
		read = readION
	}
	bookings, notes, err := read(text, o.Start.Reading())
	if err != nil {
		return nil, nil, err
	}
	if p, err = nodes.plan(bookings); err != nil {
		return nil, nil, err
	}
	return p, append(notes, nodes.notes(p)...), nil
}

func atLine(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

// seconds converts to the nearest millisecond. It gives a length that no plan allows in place of one that would overflow.
func seconds(s float64) time.Duration {
	limit := time.Duration(latest).Seconds() + 1
	return time.Duration(math.Round(max(-limit, min(s, limit))*1000)) * time.Millisecond
}

// absolute converts a calendar time.
func absolute(t time.Time) (entry.Time, error) {
	if t.Unix() < 0 || t.After(latest.UTC()) {
		return 0, errTime
	}
	return entry.TimeOf(t).Reading(), nil
}

// bitRate converts to whole bits a second. It gives a rate that no plan allows in place of one that would overflow.
func bitRate(rate float64) int64 { return int64(math.Round(min(rate, maxRate+1))) }

var errBackwards = errors.New("the end is before the start; write -1 for a contact with no end")
