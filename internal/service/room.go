package service

import (
	"golang.org/x/sys/unix"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
)

// What callers take of the replica's memory, in bytes. journal/gate.md has the measurements.
const (
	// callBytes is a call's goroutine and buffers. The rest of a small slot is for its headers and the copies of its body.
	callBytes = gate.Small - 6<<10
	// bodyCopies is the size of a request as read, decoded and passed on, over that of its body.
	bodyCopies = 4
	// rowBytes is the least that a row of a request takes, with its answer.
	rowBytes = 640
	// pageRowBytes is a row of a page, as read, converted and encoded.
	pageRowBytes = 1 << 10
	// contactBytes is the same for a contact of a plan, or a flow of a settlement.
	contactBytes = 640

	// largestCall and largestPage are the largest slots. The largest page is a whole contact plan.
	largestCall = bodyCopies*api.MaxBatchBytes + 2*gate.Large
	largestPage = 31 << 20
)

const (
	// maxForwards leaves urgentForwards of the connections that an rpc.Peer may have.
	maxForwards    = 1000
	urgentForwards = 24
)

// room is all that callers may take. Each lane is fixed, so no kind of call can crowd out another.
type room struct {
	connections *gate.Connections
	lobby       *lobby
	// general takes any call, and pages any page.
	general, pages *gate.Lane
	// The other lanes are kept for the short calls of tokens that have little in progress, and for operators. stops is for Freeze and RevokeToken.
	payments, reads, commands, stops *gate.Lane
	// tokenless is for calls that need no token or are refused, and watches for those that watch the replica's health.
	tokenless, watches *gate.Lane
	// manyWaiting is what waiting reads and their connections may take while the heap still has room for the other lanes.
	manyWaiting int64
	// sockets is how many connections there may be, and forwards how many calls may be on their way to the leader.
	sockets, forwards int
}

// newRoom adds extra bytes to the least room. Most of those go to holders that wait, with their connections.
// The default memory can't hold the large parts all full at once, so they give way while the heap is short: see tendLanes.
//
// It also divides a limit on open files. Callers get at least half, and connections to the other
// replicas, each of which may have led lately, up to a quarter. The rest is the log's and the ledger's.
func newRoom(extra int64, short memory.Short, files uint64, replicas int) *room {
	const ledgerFiles = 4096
	reserve := func(size int64) *gate.Lane { return gate.NewLane(size, 0, 0) }
	bytes, others := 176<<20+extra/64*42, max(ledgerFiles, files/8)+uint64(replicas-1)*(maxForwards+urgentForwards)
	sockets := int(min(files-min(others, files/2), uint64(bytes/front.LeastBytes)))
	connections := gate.NewConnections(bytes, sockets)
	return &room{
		connections: connections,
		lobby:       &lobby{places: 11_000 + int(extra/64*19/placeBytes), short: short, connections: connections, waiters: map[*waiter]struct{}{}, parties: map[token.ID]*party{}},
		general:     gate.NewLane(128<<20+extra/32, largestCall, 64),
		pages:       gate.NewLane(72<<20+extra/64, largestPage, maxScans/2), // a page that waits keeps its scan's place
		payments:    reserve(12 << 20),                                      // a second of the peak, which waits out an election
		reads:       reserve(8 << 20),
		commands:    reserve(1 << 20),
		stops:       reserve(1 << 20),
		tokenless:   reserve(128 * gate.Small),
		watches:     reserve(256 * gate.Small),
		manyWaiting: 128<<20 + 2*extra,
		sockets:     sockets,
		forwards:    int(max(min(files/4/uint64(max(replicas-1, 1)), maxForwards), 1)),
	}
}

func (r *room) lanes() map[string]*gate.Lane {
	return map[string]*gate.Lane{
		"general": r.general, "pages": r.pages, "payments": r.payments, "reads": r.reads,
		"commands": r.commands, "stops": r.stops, "tokenless": r.tokenless, "watches": r.watches,
	}
}

// CallersBound is the most memory that callers take, with so much as Config.ExtraRoom.
func CallersBound(extra int64) int64 {
	r := newRoom(extra, nil, 1<<30, 1)
	bytes := r.connections.Size() + int64(r.lobby.places)*placeBytes
	for _, lane := range r.lanes() {
		bytes += lane.Size()
	}
	return bytes + front.Bound + maxScans*scanBytes + metricsCopies
}

// openFileLimit is that of this process, which Go has raised as far as it may. Tests replace it.
var openFileLimit = func() (uint64, error) {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return limit.Cur, err
}
