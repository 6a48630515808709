package admission

import (
	"math"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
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
	// PageRowBytes is a row of a page, as read, converted and encoded.
	PageRowBytes = 1 << 10
	// ContactBytes is the same for a contact of a plan, or a flow of a settlement.
	ContactBytes = 640

	// largestCall and largestPage are the largest slots. The largest page is a whole contact plan.
	largestCall = bodyCopies*api.MaxBatchBytes + 2*gate.Large
	largestPage = 31 << 20
)

const (
	// maxForwards leaves urgentForwards of the connections that an rpc.Peer may have.
	maxForwards    = 1000
	urgentForwards = 24
)

// room is all that callers may take. Each lane has a share of its own, so no kind of call can crowd out another.
type room struct {
	budget      *memory.Budget
	connections *gate.Connections
	lobby       *lobby
	// general takes any call, scans the reading of any page, and pages its sending.
	general, scans, pages *gate.Lane
	// streamsInLine has a place for each stream that may be in the line of scans.
	streamsInLine chan struct{}
	// These are kept for the short calls of tokens that have little in progress, and tokenless for calls that need no token or are refused.
	payments, reads, commands, tokenless *gate.Lane
	// sockets is how many connections there may be, and forwards how many calls may be on their way to the leader.
	sockets, forwards int
}

// newRoom takes the callers' shares of a budget, and divides a limit on open files. Callers get at least half of the files, and
// connections to the other replicas, each of which may have led lately, up to a quarter. The rest is the log's and the ledger's.
func newRoom(budget *memory.Budget, files uint64, replicas int) *room {
	const ledgerFiles = 4096
	lane := func(p *memory.Part, places int64) *gate.Lane { return gate.NewLane(budget.Share(p), places) }
	others := max(ledgerFiles, files/8) + uint64(replicas-1)*(maxForwards+urgentForwards)
	sockets := int(min(files-min(others, files/2), uint64(budget.Share(memory.Connections).Most()/front.LeastBytes)))
	connections := gate.NewConnections(budget, sockets)
	return &room{
		budget: budget, connections: connections, lobby: newLobby(budget.Share(memory.Waiting), connections),
		general: lane(memory.General, 64), scans: lane(memory.Scans, math.MaxInt64), pages: lane(memory.Pages, maxScans/2), // a page that waits keeps its scan's slot
		payments: lane(memory.Payments, 0), reads: lane(memory.Reads, 0), commands: lane(memory.Commands, 0), tokenless: lane(memory.Tokenless, 0),
		streamsInLine: make(chan struct{}, maxScans), sockets: sockets, forwards: int(max(min(files/4/uint64(max(replicas-1, 1)), maxForwards), 1)),
	}
}

// Connections is the room for callers' connections.
func (ss *Shares) Connections() *gate.Connections { return ss.room.connections }

// Sockets is how many connections there may be, and whether the limit on open files makes that fewer than the reads that may wait.
func (ss *Shares) Sockets() (_ int, few bool) {
	return ss.room.sockets, ss.room.sockets < ss.room.lobby.places
}

// Waiting gives the number of reads that wait for news, and the part of their room that they have taken.
func (ss *Shares) Waiting() (reads int, use float64) {
	reads, places := ss.room.lobby.use()
	return reads, float64(places) / float64(ss.room.lobby.places)
}

// Crowded reports whether the Go client's checks, of which each waiting token makes two a second, would be a load worth sparing.
func (ss *Shares) Crowded() bool { return ss.room.lobby.hasManyTokens() }

// Lanes lists the lanes by their names.
func (ss *Shares) Lanes() map[string]*gate.Lane {
	r := ss.room
	return map[string]*gate.Lane{
		"general": r.general, "scans": r.scans, "pages": r.pages, "payments": r.payments, "reads": r.reads, "commands": r.commands, "tokenless": r.tokenless,
	}
}
