package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// electionTicks is how long an election may last before it counts as a lost majority.
const electionTicks = 20

// Role is what a replica is doing.
type Role string

// The roles.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	// RoleFetching has its vote, but is too far behind for the leader's log, and is fetching a snapshot.
	RoleFetching Role = "fetching"
	// RoleLearner has rejoined, and is catching up.
	RoleLearner Role = "learner"
	// RoleWaiting is starting, or doesn't yet know its disk to be current, or has yet to tell its witness so.
	RoleWaiting Role = "waiting"
	// RoleRejoining has no disk that it trusts, and needs a majority of the others.
	RoleRejoining Role = "rejoining"
)

// Status is a replica's view of its group.
type Status struct {
	Role Role
	// Leader is the leader's slot, or -1.
	Leader network.Slot
	// HasMajority stays true through a prompt election.
	HasMajority bool
	// CutOff says that there has been no majority for longer than an election takes, so that nothing is gained by waiting for one.
	CutOff bool
	// Members has the group's slots, and Changing the one among them that is being added or removed, if any.
	Members, Changing network.SlotSet
	// Counted has those of which a majority is needed, and Voters those that have a vote, as far as this replica's log says.
	Counted, Voters network.SlotSet
	// Up says, by slot, whose heartbeats are heard.
	Up [maxReplicas]bool
	// Apart has, by slot, a bit for each replica that this slot doesn't hear although another does.
	Apart [maxReplicas]uint64
	// Health is by slot, and read-only. It is empty until the replica has started.
	Health []health.Verdict
	// Takeovers are those that the group has finished (R27), and Aborted has the tickets of those that were given up.
	Takeovers takeover.Claims
	Aborted   []uint64
	// Placements has the latest that is known of each slot.
	Placements [network.MaxReplicas]uint64
	// Removed says that the replica is no longer a member.
	Removed bool
	// LogPaused says that the replica takes no entries, for lack of space.
	LogPaused bool
	// ID is the Raft id, which changes when the replica rejoins.
	ID                    uint64
	Term, Commit, Applied uint64
	Extent                Extent
	// LogBytes is the size of the entries that the log holds.
	LogBytes int64
	// FetchedBytes counts what this process has received for snapshots and mends.
	FetchedBytes int64
	// Lacking is the bytes of cold files that this replica has yet to fetch, and Stuck how long no other copy has given some of them.
	Lacking int64
	Stuck   time.Duration
	Holders Holders
	// Fetches says that some replica may need old files that only the vault's older snapshots have.
	Fetches bool
	// Kept and Archived are its Listing's.
	Kept, Archived int64
	// Why tells an operator what is wrong and what to do. It is empty if all is well.
	Why string

	tenures [maxReplicas]Tenure
}

// Status takes no lock. Role, Leader and Applied are up to date, and the rest may be a tick old.
func (g *Group) Status() Status {
	s := *g.status.Load()
	s.Applied, s.FetchedBytes = g.applied.Load(), g.mender.received.Load()
	s.Commit, s.Lacking = max(s.Commit, s.Applied), g.config.Cold.Lacking()
	listing := g.Listing()
	s.Kept, s.Archived = listing.Kept, listing.Archived
	return s
}

func (g *Group) hasMajority() bool {
	r := g.replica
	if r == nil || r.node == nil || !r.members().durable() || r.watchdog.stalled || !g.takeover.TakesPart() {
		return false
	}
	if r.soft.Lead != raft.None && !r.leading() {
		leader := slotOf(r.soft.Lead)
		return !g.isPeer(leader) || !g.peers[leader].hello.stalled
	}
	up := 0
	for slot, m := range network.Slotted(r.members()) {
		if !m.learner && (slot == g.config.Slot || g.isUp(slot) && g.peers[slot].hello.standing != disktrust.Empty) {
			up++
		}
	}
	return up > r.members().counted().Count()/2 && (r.leading() || g.ticks-g.leaderSeenAt < electionTicks)
}

func (g *Group) cutOff() bool { return g.ticks-g.majorityAt > electionTicks }

func (g *Group) publish() {
	g.followSeats()
	s := &Status{Role: RoleWaiting, Leader: -1, Extent: g.extent(), Members: g.seats().All(), Changing: g.seats().Changing, Counted: g.Counted()}
	if r := g.replica; r != nil {
		// An operator stops a replica once it is no member. Until that is on disk, a reboot would wait for it.
		kept, _ := disktrust.SeatsIn(r.placements.kept)
		s.Changing |= kept.Changing
		s.Members |= s.Changing
		for slot, m := range network.Slotted(r.members()) {
			if s.tenures[slot] = tenureOf(m.id); !m.learner {
				s.Voters = s.Voters.With(slot)
			}
		}
		s.Role, s.Leader, s.ID, s.Term, s.Commit = r.role(), slotOf(r.soft.Lead), r.identity.id, r.state.Term, r.state.Commit
		if s.Takeovers, s.Aborted = g.takeover.Record().Claims, g.takeover.aborted; g.takeover.pair != nil {
			s.Takeovers = g.takeover.Record().Finished()
		}
		known := g.trust.Known()
		copy(s.Placements[:], known[:])
		s.LogBytes, s.LogPaused = r.log.Bytes(0, r.log.Last().Index), r.logPaused(g.config.Slot)
		r.usesReserve = r.usesReserve && !s.LogPaused && g.space(g.config.Slot) == SpaceCritical
	} else if g.rejoin != nil {
		s.Role = RoleRejoining
	}
	if s.Leader >= 0 {
		g.leaderSeenAt = g.ticks
	}
	if s.HasMajority = g.hasMajority(); s.HasMajority {
		g.majorityAt = g.ticks
	}
	s.CutOff, s.Health, s.Holders, s.Stuck = g.cutOff(), g.verdicts, g.holders(), g.cold.Stuck()
	s.Fetches = g.fetches(s.Holders)
	g.cold.followHolders(s.Holders)
	if s.Removed = g.isRemoved(s); s.Removed && !g.status.Load().Removed {
		g.log.Warn("this replica serves nothing", "because", whyRemoved)
	}
	s.Why = cmp.Or(g.takeover.why(), g.why(s))
	for slot := range network.Slotted(g.peers) {
		s.Up[slot], s.Apart[slot] = slot == g.config.Slot || g.isUp(slot), g.apart(slot)
		if refusal := g.peers[slot].refusal; refusal != "" {
			s.Why = strings.TrimPrefix(fmt.Sprintf("%s; replica %d is ignored: %s", s.Why, slot+1, refusal), "; ")
		}
	}
	g.status.Store(s)
}

func (r *replica) role() Role {
	switch {
	case !r.g.trust.Current():
		return RoleWaiting
	case r.leading():
		return RoleLeader
	case r.isLearner():
		return RoleLearner
	case r.fetching:
		return RoleFetching
	case r.placements.witnessed != r.g.trust.Own(): // an operator takes a voter for one that can be restarted
		return RoleWaiting
	case r.soft.RaftState == raft.StateFollower:
		return RoleFollower
	}
	return RoleCandidate
}

func (g *Group) why(s *Status) string {
	const noMajority = "no majority; start or reconnect the other replicas"
	const vouch = "if that peer is gone for good and this disk is no old copy, run `meridian replica vouch`"
	switch r := g.replica; {
	case g.rejoin != nil && g.unreadable != nil:
		return fmt.Sprintf("rejoining (%v); this needs a majority of the other replicas, and meanwhile it keeps trying the file", g.rejoin.cause)
	case g.rejoin != nil && errors.Is(g.rejoin.cause, errOutrun):
		return fmt.Sprintf("rejoining (%v); an old copy was put back, or another copy of its folder has run on this machine; it deletes nothing until a majority of the other replicas admits it; "+
			"if they can't, start the newer copy, or, only if all that it did may be lost, stop this replica and delete %s", g.rejoin.cause, g.config.Witness.Place())
	case g.rejoin != nil:
		return fmt.Sprintf("rejoining (%v); this needs a majority of the other replicas, and if that is gone for good, `meridian backup restore`", g.rejoin.cause)
	case g.unreadable != nil:
		return fmt.Sprintf("a file can't be read (%v); it keeps trying, and rebuilds itself if the other replicas are well; if they wait for it and the errors don't pass, vouch for them", g.unreadable)
	case g.mender.closedFor != "":
		return "mending " + g.mender.closedFor
	case g.cold.closedFor != nil:
		return "a command needs old data that it has yet to fetch, from " + g.cold.closedFor.Path + "; if this lasts, start the other replicas, or bring the vault or the archive back"
	case r == nil:
		return "installing a snapshot"
	case s.Removed:
		return whyRemoved
	case r.node == nil && g.trust.Witnessed():
		return noMajority
	case r.node == nil:
		var awaited []string
		for slot := range g.trust.Unheard(g.awaited()).All() {
			awaited = append(awaited, fmt.Sprint("replica ", slot+1)) // operators count from 1
		}
		return fmt.Sprintf("this disk is not known to be current, as after a reboot or a move, so it waits to hear from %s; %s", cmp.Or(strings.Join(awaited, " and "), "its peers"), vouch)
	case s.LogPaused:
		return "its disk is nearly full, so it takes no more entries; add space, and it catches up by itself"
	case r.fetching:
		done, total := r.fetcher.Progress()
		return fmt.Sprintf("fetching a snapshot: %d of %d MiB", done>>20, total>>20)
	case !g.trust.Current():
		return "a peer has shown a longer log, so this replica waits to catch up with it; " + vouch
	case !r.members().durable():
		return "waiting for more replicas to join; start them with empty data folders"
	case r.watchdog.stalled:
		return "no majority is storing its entries; look at the replicas' disks, and start any that are down"
	case !s.HasMajority:
		return noMajority
	case r.isLearner():
		return "it votes once it has caught up with the log"
	case s.Role == RoleWaiting:
		return "it has just started, and waits for its disk"
	}
	return ""
}
