package raftgroup

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

const (
	readTimeout = 1500 * time.Millisecond
	maxReads    = 1 << 16
	// requestsOnTheWay is how many ReadIndex requests share a trip between distant replicas. A read waits for one's share of the trip, and each costs a round of heartbeats.
	requestsOnTheWay = 8
)

type read struct {
	done     func(error)
	deadline time.Duration
	// request is the first that can confirm it. An earlier one could miss entries that were committed before the read arrived.
	request uint64
	// announced is what this replica had announced as the leader when the read arrived.
	announced raftlog.Point
	index     uint64 // once a majority has confirmed it
}

// reader has reads share ReadIndex requests. Among neighbours, one request is in flight at a time.
type reader struct {
	waiting, confirmed []read
	// last numbers the request that was made at askedAt. The numbers begin at random, so that no answer meant for an earlier process matches one.
	last    uint64
	askedAt time.Duration
	// sent is false if that request may have been lost.
	sent bool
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
	case len(r.reader.waiting)+len(r.reader.confirmed) > maxReads:
		failReads(batch, ErrOverloaded)
	default:
		if r.reader.last == 0 {
			r.reader.last = g.config.Runtime.Uint64() >> 1
		}
		for _, rd := range batch {
			rd.request, rd.announced = r.reader.last+1, r.early.announced
			r.reader.waiting = append(r.reader.waiting, rd)
		}
	}
}

func failReads(reads []read, err error) {
	for _, rd := range reads {
		rd.done(err)
	}
}

func (rd *reader) fail(err error) {
	failReads(slices.Concat(rd.confirmed, rd.waiting), err)
	*rd = reader{}
}

// mustAskForReads reports whether a request is due.
func (r *replica) mustAskForReads() bool {
	rd := &r.reader
	switch {
	case len(rd.waiting) == 0:
		return false
	case !rd.sent || rd.waiting[0].request > rd.last:
		return true
	}
	distance := r.g.Distance()
	return distance > 0 && rd.waiting[len(rd.waiting)-1].request > rd.last && r.g.config.Runtime.Now()-rd.askedAt >= distance/requestsOnTheWay
}

func (r *replica) askForReads() {
	rd := &r.reader
	rd.last, rd.askedAt, rd.sent = rd.last+1, r.g.config.Runtime.Now(), true
	// A sole voter would answer at once, with a commit index from before its restart.
	if !r.leading() || r.leaderTerm != 0 {
		r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, rd.last))
	}
}

// confirmReads takes the answer to a request, which is good for every read that arrived before it was made.
func (r *replica) confirmReads(s raft.ReadState) {
	rd := &r.reader
	if len(s.RequestCtx) != 8 {
		return
	}
	request := binary.LittleEndian.Uint64(s.RequestCtx)
	for _, asked := range takeWhile(&rd.waiting, func(asked read) bool { return asked.request <= request && request <= rd.last }) {
		asked.index = r.readIndex(s.Index, asked.announced)
		rd.confirmed = append(rd.confirmed, asked)
	}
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
	failReads(takeWhile(&rd.waiting, late), ErrNoMajority)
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
