package replica

import (
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// place says which replica of which outpost this is.
type place struct {
	// net is the network at the start. Network has its outposts and links as they are now.
	net   *network.Network
	atlas *atlas
	home  entry.Outpost
	slot  network.Slot
	// oldest is the oldest format that it writes, and that another outpost may be in.
	oldest ledger.Format
}

// neverHeard reports whether nothing of an outpost's stream has come since the genesis.
func (p place) neverHeard(s *ledger.Summary, o entry.Outpost) bool {
	return s.Usable[o] <= p.openingsEnd()
}

func (p place) openingsEnd() entry.Stamp { return entry.OpeningsEnd(entry.TimeOf(p.net.Genesis)) }

// state is what the machine sets on the apply loop, and the other parts read from any loop.
type state struct {
	watches watch.Index
	// ledger is nil while the Raft group replaces it.
	ledger  atomic.Pointer[ledger.Ledger]
	leading atomic.Bool
	floor   ledger.Format
}

// format is the format in which to write a command. A stale answer is harmless, since the ledger reads older formats.
func (s *state) format() ledger.Format {
	if l := s.ledger.Load(); l != nil {
		return max(l.Format(), s.floor)
	}
	return s.floor
}

// proposeFunc is raftgroup.Group.Propose.
type proposeFunc func(command []byte, tag any, failed func(error))

// groupRef stands for the Raft group while the parts are wired. The group can
// start only after them, because it calls them. Only counted, Status, peerAway and leader may be called before it is set.
type groupRef struct {
	atomic.Pointer[raftgroup.Group]
	// listed is the slots in the network file at the start.
	listed network.SlotSet
}

func (g *groupRef) counted() network.SlotSet {
	if group := g.Load(); group != nil {
		return group.Counted()
	}
	return g.listed
}

func (g *groupRef) Status() raftgroup.Status {
	if group := g.Load(); group != nil {
		return group.Status()
	}
	return raftgroup.Status{Role: raftgroup.RoleWaiting, Leader: -1, Members: g.listed}
}

// peerAway reports whether some member may have to fetch files: it is down, behind the log or still filling in.
func (g *groupRef) peerAway() bool {
	s := g.Status()
	return s.Members&^s.Holders.Replicas != 0
}

func (g *groupRef) leader() network.Slot                      { return g.Status().Leader }
func (g *groupRef) forwardToLeader(payload []byte)            { g.Load().ForwardToLeader(payload) }
func (g *groupRef) sendDigest(slot network.Slot, data []byte) { g.Load().SendDigest(slot, data) }
func (g *groupRef) setQuickest(slots uint32)                  { g.Load().SetQuickest(slots) }
func (g *groupRef) rebuild(cause error)                       { g.Load().Damaged(cause) }

func (g *groupRef) distance() time.Duration { return g.Load().Distance() }

func (g *groupRef) propose(command []byte, tag any, failed func(error)) {
	g.Load().Propose(command, tag, failed)
}

func (g *groupRef) proposeUrgent(command []byte, tag any, failed func(error)) {
	g.Load().ProposeUrgent(command, tag, failed)
}

func (g *groupRef) saveSnapshot(s raftgroup.Snapshot, done func(error)) {
	g.Load().SaveSnapshot(s, done)
}

// readStatus is status.ReadPeer for this network.
func (p place) readStatus(data []byte, slots int) (status.Peer, error) {
	return status.ReadPeer(data, p.net.Founders(), slots)
}

// linksRef stands for the links in the same way. They start before the group, and nothing calls them until then.
type linksRef struct{ *link.Links }

// linkReports is the links, as the source of the other outposts' reports.
type linkReports interface{ Status() link.Status }

// committer is the controller, for a part that commits control commands.
type committer interface {
	commit(ledger.Control, func(error))
}

// proposalGate is the controller, for a part that proposes its own commands.
type proposalGate interface {
	mayPropose() (entry.Time, error)
}

// readChecker is the Replica, which must see the error of every read from disk.
type readChecker interface{ Check(error) error }
