package ledger

import (
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/ledger/told"
	"meridian.example/meridian/internal/storage/keys"
)

// commandReader decodes commands for the apply loop. While that applies one large command,
// another loop decodes the next, as soon as it is known, and looks its keys up.
type commandReader struct {
	streams.Membership
	loop loop.Loop
	keys *keys.Store
	// told has the verdicts of the command that is being applied.
	told *told.Verdicts

	mu sync.Mutex
	// expected has the large commands after current, which is the last one read.
	expected []expectedCommand
	current  uint64
	// space holds the current command, and spare the first that is expected, if ahead is set.
	space, spare *request.BatchSpace
	ahead        loop.Future[decoded]
}

type expectedCommand struct {
	index uint64
	data  []byte
}

type decoded struct {
	command
	err error
}

func newCommandReader(m streams.Membership, on loop.Loop) *commandReader {
	return &commandReader{Membership: m, loop: on, space: new(request.BatchSpace), spare: new(request.BatchSpace)}
}

// Expect says that a committed command is on its way to Apply. It is only a hint, which any loop may give.
func (l *Ledger) Expect(index uint64, data []byte) {
	if c, err := readHeader(data); err == nil && c.kind == formats.BatchesCommand && len(data) >= worthWaking {
		l.reader.expect(expectedCommand{index, data})
	}
}

func (r *commandReader) expect(c expectedCommand) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.index > r.current {
		r.expected = append(r.expected, c)
		r.readAhead()
	}
}

// readAhead starts on the next expected command, if spare is free. The caller has the lock.
func (r *commandReader) readAhead() {
	if r.ahead == nil && len(r.expected) > 0 {
		data, spare := r.expected[0].data, r.spare
		r.ahead = loop.Start(r.loop, func() (d decoded) {
			if d.command, d.err = readCommand(r.Membership, data, spare); d.err == nil {
				spare.SearchAhead(r.keys)
			}
			return d
		}, nil)
	}
}

// read gives a command, which is valid until the next call.
func (r *commandReader) read(index uint64, data []byte) (c command, _ error) {
	defer r.heed(&c)
	r.mu.Lock()
	r.current = index
	due, ahead := len(r.expected) > 0 && r.expected[0].index <= index, r.ahead
	r.mu.Unlock()
	if due {
		if d := ahead(); r.advance(index) {
			r.keys.Adopt(&r.space.Searched)
			return d.command, d.err
		}
	}
	return readCommand(r.Membership, data, r.space)
}

// advance takes over what has been read ahead, and reports whether that is the command at index.
func (r *commandReader) advance(index uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	hit := r.expected[0].index == index
	r.expected = slices.DeleteFunc(r.expected, func(e expectedCommand) bool { return e.index <= index })
	r.ahead, r.space, r.spare = nil, r.spare, r.space
	r.readAhead()
	return hit
}
