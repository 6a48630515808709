package raftgroup

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	readTimeout = 1500 * time.Millisecond
	maxReads    = 1 << 16
)

type read struct {
	done     func(error)
	deadline time.Duration
	index    uint64 // once a majority has confirmed it
}

// reader keeps one ReadIndex request in flight at a time. Reads that arrive meanwhile share the
// next request, because an earlier one could miss entries that were committed before they arrived.
type reader struct {
	queued, asked, confirmed []read
	// request is random, so that no answer meant for an earlier process matches it.
	request []byte
	sent    bool
}

// Read calls done, on the apply loop, once the machine has applied every entry
// that was committed before the call. Otherwise it fails within two seconds:
// with ErrOverloaded if this replica is too far behind, else with ErrNoMajority.
func (g *Group) Read(done func(error)) {
	if first, err := g.reads.add(read{done: done, deadline: g.config.Runtime.Now() + readTimeout}); err != nil {
		done(err)
	} else if first {
		g.post(g.takeReads)
	}
}

func (g *Group) takeReads() {
	batch, r := g.reads.take(), g.replica
	switch {
	case r == nil || r.node == nil || r.logPaused(g.config.Slot) || g.cutOff():
		failReads(batch, ErrNoMajority)
	case len(r.reader.queued)+len(r.reader.confirmed) > maxReads:
		failReads(batch, ErrOverloaded)
	default:
		r.reader.queued = append(r.reader.queued, batch...)
	}
}

func failReads(reads []read, err error) {
	for _, rd := range reads {
		rd.done(err)
	}
}

func (rd *reader) fail(err error) {
	failReads(slices.Concat(rd.confirmed, rd.asked, rd.queued), err)
	*rd = reader{}
}

func (rd *reader) canAsk() bool {
	if len(rd.asked) > 0 {
		return !rd.sent
	}
	return len(rd.queued) > 0
}

func (r *replica) askForReads() {
	rd := &r.reader
	if len(rd.asked) == 0 {
		rd.asked, rd.queued = rd.queued, nil
		rd.request = binary.LittleEndian.AppendUint64(nil, r.g.config.Runtime.Uint64())
	}
	rd.sent = true
	// A sole voter would answer at once, with a commit index from before its restart.
	if !r.leading() || r.leaderTerm != 0 {
		r.node.ReadIndex(rd.request)
	}
}

func (rd *reader) confirm(s raft.ReadState) {
	if !bytes.Equal(s.RequestCtx, rd.request) {
		return
	}
	for _, asked := range rd.asked {
		asked.index = s.Index
		rd.confirmed = append(rd.confirmed, asked)
	}
	rd.asked = nil
}

// releaseReads posts each confirmed read to the apply loop, once the entries that it must see have
// been posted there.
func (r *replica) releaseReads() {
	ready := takeWhile(&r.reader.confirmed, func(rd read) bool { return rd.index <= r.dispatched.Index })
	if len(ready) == 0 {
		return
	}
	r.onMachine(func() error {
		for _, rd := range ready {
			rd.done(nil)
		}
		return nil
	}, func() { failReads(ready, ErrNoMajority) })
}

// expireReads also repeats the request, which may have been lost.
func (r *replica) expireReads() {
	rd, now := &r.reader, r.g.config.Runtime.Now()
	late := func(rd read) bool { return rd.deadline <= now }
	behind := ErrNoMajority
	if r.g.hasMajority() {
		behind = ErrOverloaded
	}
	failReads(takeWhile(&rd.confirmed, late), behind)
	failReads(takeWhile(&rd.asked, late), ErrNoMajority)
	failReads(takeWhile(&rd.queued, late), ErrNoMajority)
	rd.sent = false
}

func takeWhile(reads *[]read, holds func(read) bool) []read {
	n := 0
	for n < len(*reads) && holds((*reads)[n]) {
		n++
	}
	taken := (*reads)[:n:n]
	*reads = (*reads)[n:]
	return taken
}
