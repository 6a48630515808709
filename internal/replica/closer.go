package replica

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/status"
)

// closer plays the outpost's part in closings (R14): it keeps the newest answer
// from each peer, and at the leader commits the moves that they call for.
type closer struct {
	place
	state    *state
	random   func() uint64
	wall     func() entry.Time
	commit   func(ledger.Control, func(error))
	check    func(error) error
	recalled []roster.Site

	// wake makes the closer look for a move.
	wake func()

	mu    sync.Mutex
	peers []*closing.Peer
	ranks []uint64
	// restored says that some peer has had a part in a restore.
	restored bool
	// moving says that a move is on its way through the log.
	moving bool
	wait   closing.Wait
	// failure is why the last move was not committed, while there is one to make.
	failure error
}

// newCloser completes c, whose dependencies are set. It looks for moves on l.
func newCloser(l loop.Loop, c *closer) *closer {
	c.peers, c.ranks = make([]*closing.Peer, len(c.Network().Outposts)), make([]uint64, len(c.Network().Outposts))
	c.wake = loop.Trigger(l, c.move)
	return c
}

// widen follows a roster that has grown.
func (c *closer) widen(outposts int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	was := len(c.peers)
	if outposts <= was {
		return
	}
	c.peers, c.ranks = entry.Fit(c.peers, outposts), entry.Fit(c.ranks, outposts)
	for o, p := range c.peers {
		if p != nil {
			c.peers[o] = p.Wider(was, outposts)
		}
	}
}

// current lists the peers that have been heard, but for those that have retired. The caller has the lock.
func (c *closer) current(own *ledger.Summary) (peers []*closing.Peer) {
	retired := own.Roster.Retired()
	for o, p := range c.peers {
		if p != nil && !retired.Has(entry.Outpost(o)) {
			peers = append(peers, p)
		}
	}
	return peers
}

// hearRank takes in the rank of a peer's report. It must be echoed even if the report has no status, since the links ignore lower ones.
func (c *closer) hearRank(heard link.PeerStatus) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ranks[heard.From], c.restored = max(c.ranks[heard.From], heard.Rank), c.restored || heard.Recovering
}

func (c *closer) heardOfRestore() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.restored
}

// hearEchoes takes in the ranks that a peer has heard, even from a report that is itself outranked.
// Two restored outposts could otherwise each ignore the reports that tell it to raise its rank.
func (c *closer) hearEchoes(a *closing.Answer) {
	if !a.Involved() {
		return
	}
	c.mu.Lock()
	for o, rank := range a.Ranks {
		c.ranks[o] = max(c.ranks[o], rank)
	}
	c.restored = true
	l := c.state.ledger.Load()
	idle := l != nil && c.idle(l.Summary())
	c.mu.Unlock()
	if !idle {
		c.wake()
	}
}

// idle reports whether every restore that this outpost knows of is over, so that there is no move to
// look for. It judges the present state and not a change, so a move that failed is tried again.
// The caller has the lock.
func (c *closer) idle(own *ledger.Summary) bool {
	if own.Answer.Frozen() || c.wait.Reason != 0 || c.ranks[c.home] > own.Rank || slices.Contains(own.Unchecked, true) {
		return false
	}
	return !slices.ContainsFunc(c.current(own), func(p *closing.Peer) bool {
		return p.Frozen() || p.LastClosing != own.Closings.ID()
	})
}

// hear takes in a peer's status.
func (c *closer) hear(heard link.PeerStatus, n *status.Peer) {
	least := c.oldest
	if l := c.state.ledger.Load(); l != nil {
		least = max(least, l.Summary().CommonFormat)
	}
	peer := &closing.Peer{Answer: n.Answer, Outdated: ledger.Format(n.ReadsFormat) < least}
	peer.Stamping = entry.Stamp(n.Clock.Add(n.Lead))
	holds := entry.Fit(heard.Holds, len(n.Held))
	for s, count := range n.Held {
		peer.Prefixes = append(peer.Prefixes, closing.Evidence{Stream: entry.Outpost(s), Count: count, Chain: n.Chains[s][:]})
		peer.Holds = append(peer.Holds, holds[s])
	}
	c.mu.Lock()
	c.peers[heard.From] = peer
	c.mu.Unlock()
	c.hearEchoes(&peer.Answer)
}

// answer gives the outpost's own answer, with the closings that some peer lacks and the ranks that it has heard.
func (c *closer) answer(s *ledger.Summary) closing.Answer {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, known := s.Answer, len(s.Closings)
	for _, peer := range c.current(s) {
		known = min(known, peer.Knows(s.Closings))
	}
	for stream, unchecked := range s.Unchecked {
		if unchecked {
			a.Checking |= 1 << stream
		}
	}
	if known < len(s.Closings) {
		a.After, a.Teaches = s.Closings[:known].ID(), s.Closings[known:]
	}
	if c.restored || len(s.Closings) > 0 {
		a.Ranks = slices.Clone(entry.Fit(c.ranks, len(s.Usable)))
	}
	return a
}

// move commits the next move of a closing, if this replica is the leader and there is one.
func (c *closer) move() {
	l := c.state.ledger.Load()
	if l == nil {
		return
	}
	c.widen(len(l.Summary().Usable))
	c.mu.Lock()
	peers, ranks, moving := slices.Clone(c.peers), slices.Clone(c.ranks), c.moving
	c.mu.Unlock()
	s := l.Summary()
	if moving || len(peers) != len(s.Usable) || !c.state.leading.Load() || l.Format() < c.oldest {
		return
	}
	if s.Recovering && len(forgotten(c.recalled, &s.Roster)) > 0 {
		return
	}
	peers[c.home] = &closing.Peer{Answer: s.Answer, Stamping: entry.Stamp(s.Reading.Add(s.Lead))}
	peers[c.home].Ranks = ranks
	for stream := range entry.Outpost(len(peers)) {
		peers[c.home].Holds = append(peers[c.home].Holds, s.View.Ahead(stream))
	}
	leader := closing.Leader{
		Home: c.home, Closings: s.Closings, Rank: s.Rank, Peers: peers,
		Streams: s.View, Unchecked: s.Unchecked, HeldAtPromise: s.HeldAtPromise, Refuted: s.Refuted, Random: c.random, Wall: c.wall(),
		Room: s.Room, Rehearse: l.Rehearse, TailAfter: l.TailAfter, TailEntry: l.TailEntry, AwaitsRuling: s.AwaitsRuling, Excused: s.Excused | s.Roster.Retired(),
	}
	for stream := range entry.Outpost(len(peers)) {
		leader.Starts = append(leader.Starts, s.Roster.Start(stream))
	}
	move, wait, err := leader.Next()
	if c.check(err) != nil {
		return
	}
	c.mu.Lock()
	if c.wait, c.moving = wait, move != nil; move == nil {
		c.failure = nil
	}
	c.mu.Unlock()
	if move == nil {
		return
	}
	c.commitAll(controlsOf(move, s.Format))
}

// controlsOf gives the commands that make a move, in order.
func controlsOf(move *closing.Move, format ledger.Format) (controls []ledger.Control) {
	if format >= ledger.Format6 {
		for _, piece := range move.Stage() {
			controls = append(controls, ledger.Control{Part: piece})
		}
	}
	return append(controls, ledger.Control{Move: move})
}

// commitAll commits each command once the one before it has been applied.
func (c *closer) commitAll(controls []ledger.Control) {
	c.commit(controls[0], func(err error) {
		if err == nil && len(controls) > 1 {
			c.commitAll(controls[1:])
			return
		}
		c.mu.Lock()
		c.moving, c.failure = false, err
		c.mu.Unlock()
		if err == nil { // or else the next status or step brings it up again
			c.wake()
		}
	})
}

const chooseASide = "; restore the side whose payments are to be given up again, with `meridian backup restore`, " +
	"and --discard its copies (docs/restore.md, \"Copies that contradict each other\")"

var awaited = map[closing.Reason]string{
	closing.Unheard:      "waiting to hear from %s",
	closing.Outdated:     "waiting for every replica of %s to be upgraded",
	closing.Halted:       "waiting for %s to be restored too",
	closing.Unanswered:   "step 1 of 3, waiting for an answer from %s",
	closing.Checking:     "step 2 of 3, waiting for %s to compare its backup with the other copies; see its alarm",
	closing.Gathering:    "step 2 of 3, gathering the entries of %s",
	closing.Unasked:      "step 2 of 3, waiting for any entries that only %s holds, which is joining or retiring",
	closing.Unaccepted:   "step 3 of 3, waiting for %s to accept where the lost entries begin",
	closing.Diverged:     "stopped, since the copy here has been through other restores than the one at %s" + chooseASide,
	closing.Contradicted: "stopped, since the copy here and the one at %s hold different entries of %s's stream" + chooseASide,
	closing.Disputed:     "stopped, since the final history at %s contradicts the others; restore that outpost too",
	closing.Unfunded:     "stopped, since %s has spent money that the final history has no room for, which only a fork can cause; restore that outpost from its peers",
	closing.MissedJoin: "stopped, since an earlier release at %[1]s missed the join of an outpost that is being restored; " +
		"restore %[1]s too, from its own data, and discard nothing; CHANGELOG.md has the steps",
	closing.Unruled: "stopped, since the last disk of %s has payments that a restore by the third release called lost; " +
		"restore it again with --called-lost (docs/formats/old-data.md, \"Payments that the third release called lost\")",
}

// progress says what a closing is waiting for. Only the leader reads statuses, so only the leader knows.
func (c *closer) progress() string {
	c.mu.Lock()
	wait, failure := c.wait, c.failure
	c.mu.Unlock()
	switch {
	case !c.state.leading.Load() || wait.Reason == 0 && failure == nil:
		return ""
	case failure != nil:
		return fmt.Sprintf("; its next step could not be committed, and is being tried again (%v); if that lasts, mend what the other alarms name, or else restart the leader", failure)
	}
	var names []string
	for _, o := range wait.Outposts {
		names = append(names, c.Network().Name(o))
	}
	args := []any{strings.Join(names, ", ")}
	if wait.Reason == closing.Contradicted {
		args = append(args, c.Network().Name(wait.Stream))
	}
	return "; " + fmt.Sprintf(awaited[wait.Reason], args...)
}

// mayHoldJoin has the outposts that may hold a join which this restored one lacks. A member
// doesn't once it has said so during the restore. Only the leader knows.
func (c *closer) mayHoldJoin(s *ledger.Summary, newcomer entry.Outpost) entry.Outposts {
	c.mu.Lock()
	defer c.mu.Unlock()
	holders := s.Roster.Current() &^ (1 << c.home)
	for o, p := range c.peers {
		if p != nil && !p.Roster.Vacant.Has(newcomer) {
			holders |= 1 << o
		} else if p != nil && (p.Frozen() || p.Roster.Aside) {
			holders &^= 1 << o
		}
	}
	return holders
}

// wayOut says what to do if a restore waits for an outpost that may never answer.
func (c *closer) wayOut(s *ledger.Summary) (advice string) {
	c.mu.Lock()
	wait := c.wait
	c.mu.Unlock()
	switch {
	case !c.state.leading.Load():
		return ""
	case wait.Reason == closing.Unasked:
		return fmt.Sprintf("; start %s, or wait for its links; if it will never answer, give up those entries with `meridian outpost excuse %[1]s --at %s`",
			c.Network().Name(wait.Outposts[0]), c.Network().Name(c.home))
	case wait.Reason != closing.Unheard:
		return ""
	}
	sponsor, _ := s.Roster.Sponsor()
	for _, o := range wait.Outposts {
		if name, vacant := c.Network().Name(o), s.Roster.Vacant.Has(o); vacant && sponsor == c.home && c.mayHoldJoin(s, o) == 0 {
			return fmt.Sprintf("; if %s has never started, run `meridian outpost retire %[1]s --unjoined`; "+
				"if it has retired or is destroyed, run `meridian outpost move %[1]s --beside %s`", name, c.Network().Name(c.home))
		} else if !vacant && (advice == "" || !c.Network().Active().Has(o)) {
			advice = fmt.Sprintf("; if %s has retired since the copy was made, bring it back for a while with `meridian outpost move %[1]s --beside %s`", name, c.Network().Name(c.home))
		}
	}
	return advice
}

// Alarm describes the outpost's part in a restore, if it has one.
func (c *closer) Alarm(s *ledger.Summary) (status.Alarm, bool) {
	switch {
	case s.Recovering && s.Roster.Left.Has(c.home):
		return status.Alarm{Kind: status.AlarmRecovering, Detail: "restored after its last entry; it can be stopped once the other outposts show it as retired" + c.progress()}, true
	case s.Recovering:
		return status.Alarm{Kind: status.AlarmRecovering, Detail: "restored, so payments and reads are turned away" + c.progress() + c.wayOut(s)}, true
	case s.CatchingUp:
		return status.Alarm{Kind: status.AlarmRecovering, Detail: "restored, so payments and reads are turned away until its final history is as long as it was"}, true
	case s.Unguarded > 0 && !s.Halted:
		detail := fmt.Sprintf("restored, so payments are turned away while it indexes the entries that lost their keys; at most %d are left", s.Unguarded)
		return status.Alarm{Kind: status.AlarmRecovering, Detail: detail}, true
	case s.Answer.HasPromised() && !s.Halted:
		var lost []string
		for o, life := range s.Answer.Promised.Lives {
			if life != 0 {
				lost = append(lost, c.Network().Name(entry.Outpost(o)))
			}
		}
		return status.Alarm{Kind: status.AlarmClosing, Detail: "finality waits for the restore of " + strings.Join(lost, ", ") + c.progress()}, true
	}
	if names := c.steppedBack(); names != nil {
		return status.Alarm{Kind: status.AlarmClosing, Detail: fmt.Sprintf("finality waits for %s, which is being restored with an earlier release than the network has moved to; upgrade every replica there", strings.Join(names, ", "))}, true
	}
	return status.Alarm{}, false
}

// steppedBack names the restored outposts that can't read what this one sends, and so can't begin a closing. Only the leader knows.
func (c *closer) steppedBack() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for o, p := range c.peers {
		if p != nil && p.Recovering && p.Outdated && c.state.leading.Load() {
			names = append(names, c.Network().Name(entry.Outpost(o)))
		}
	}
	return names
}
