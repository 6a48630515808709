package ledger

import (
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/loop"
)

// commandReader decodes commands for the apply loop. While that applies one large command,
// another loop decodes the next, if it is known by then. It is known whenever the apply loop is what limits speed.
type commandReader struct {
	membership
	loop loop.Loop

	mu       sync.Mutex
	expected []expectedCommand

	// The rest belongs to the apply loop. space holds the current command, and spare the one at aheadIndex.
	space, spare *batchSpace
	aheadIndex   uint64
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

func newCommandReader(m membership, on loop.Loop) *commandReader {
	return &commandReader{membership: m, loop: on, space: new(batchSpace), spare: new(batchSpace)}
}

// Expect says that a committed command is on its way to Apply. It is only a hint, which any loop may give.
func (l *Ledger) Expect(index uint64, data []byte) {
	if c, err := readHeader(data); err == nil && c.kind == batchesCommand && len(data) >= worthWaking {
		l.reader.mu.Lock()
		defer l.reader.mu.Unlock()
		l.reader.expected = append(l.reader.expected, expectedCommand{index, data})
	}
}

// read gives a command, which is valid until the next call.
func (r *commandReader) read(index uint64, data []byte) (c command, err error) {
	if r.ahead != nil && r.aheadIndex == index {
		d := r.ahead()
		c, err, r.ahead, r.space, r.spare = d.command, d.err, nil, r.spare, r.space
	} else {
		c, err = r.readCommand(data, r.space)
	}
	if next, ok := r.after(index); ok && r.ahead == nil {
		spare := r.spare
		r.aheadIndex, r.ahead = next.index, loop.Start(r.loop, func() (d decoded) {
			d.command, d.err = r.readCommand(next.data, spare)
			return d
		}, nil)
	}
	return c, err
}

// after gives the first command that is expected after an index, and forgets those up to it.
func (r *commandReader) after(index uint64) (expectedCommand, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expected = slices.DeleteFunc(r.expected, func(e expectedCommand) bool { return e.index <= index })
	if len(r.expected) == 0 {
		return expectedCommand{}, false
	}
	return r.expected[0], true
}
