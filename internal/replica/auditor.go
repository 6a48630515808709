package replica

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/status"
)

// auditEvery is the wall time between comparisons of hashes with one peer, and auditsAtOnce how many peers
// get one in that time. Each replays a little history, so they trade CPU against how soon a fork is noticed.
const auditEvery, auditsAtOnce = time.Second, 8

// auditor compares other outposts' statuses with this one's own history, and commits a fork if they contradict it (R5).
type auditor struct {
	place
	state  *state
	loop   loop.Loop
	now    func() time.Duration
	closer closingListener
	// registrar sees each status, even one that can't be read yet.
	registrar interface{ hear(link.PeerStatus) }
	carrying  interface {
		hear(entry.Outpost, *status.Peer, *ledger.Summary)
	}
	control committer
	reads   readChecker

	// claims is by outpost, and is used only on loop.
	claims []claim
}

// closingListener takes the parts of other outposts' statuses that are about restores (R14).
type closingListener interface {
	widen(outposts int)
	hearRank(link.PeerStatus)
	hearEchoes(*closing.Answer)
	hear(link.PeerStatus, *status.Peer)
}

// claim is the hash that a peer reported for its final history. It is kept until this outpost's history is as long.
type claim struct {
	// rank and lastClosing are those under which it was made.
	rank, lastClosing uint64
	position          entry.Position
	hash              entry.Hash
	nextAt            time.Duration
}

// newAuditor completes a, whose dependencies are set.
func newAuditor(a *auditor) *auditor {
	a.claims = make([]claim, len(a.Network().Outposts))
	return a
}

// audit checks the statuses that a step took from the links, and passes their answers on to the closer.
func (a *auditor) audit(statuses, outranked []link.PeerStatus) {
	if len(statuses)+len(outranked) == 0 {
		return
	}
	a.loop.Post(func() {
		a.claims = entry.Fit(a.claims, len(a.Network().Outposts))
		a.closer.widen(len(a.claims))
		for _, heard := range outranked {
			if peer, err := a.readStatus(heard.Data, len(a.claims)); err == nil || errors.Is(err, status.ErrWiderRoster) {
				a.closer.hearEchoes(&peer.Answer)
			}
		}
		for _, heard := range statuses {
			a.closer.hearRank(heard)
			a.registrar.hear(heard)
			peer, err := a.readStatus(heard.Data, len(a.claims))
			if errors.Is(err, status.ErrWiderRoster) {
				a.closer.hearEchoes(&peer.Answer)
			}
			l := a.state.ledger.Load()
			if err != nil || l == nil || heard.From == a.home {
				continue
			}
			a.closer.hear(heard, &peer)
			a.carrying.hear(heard.From, &peer, l.Summary())
			if fork := a.compare(l, heard, &peer); fork != nil && isNewFork(fork, l.Summary()) {
				a.control.commit(ledger.Control{Fork: fork}, func(error) {}) // if it fails, the next status brings it up again
			}
			if peer.Revoked.Adds(l.Summary().RevokedAt(heard.From)) {
				a.control.commit(ledger.Control{Revocations: &ledger.HeardRevocations{Outpost: heard.From, Tally: peer.Revoked}}, func(error) {})
			}
		}
	})
}

// isNewFork reports whether committing fork would tell the ledger anything that it does not know.
func isNewFork(fork *ledger.Fork, s *ledger.Summary) bool {
	return s.Fork == "" || fork.Own && !s.Halted
}

func (a *auditor) compare(l *ledger.Ledger, heard link.PeerStatus, peer *status.Peer) *ledger.Fork {
	own := l.Summary()
	// What an outpost holds may yet be cut, while it recovers or lacks a closing.
	lacks := peer.Answer.LastClosing != own.Closings.ID() && peer.Answer.Closings <= len(own.Closings)
	left := own.Roster.Left.Has(a.home) || own.Roster.Left.Has(heard.From) // closings go on without such an outpost
	if own.Recovering || heard.Recovering || left || lacks || peer.Answer.Root != own.Answer.Root {
		return nil
	}
	fork := a.difference(l, own, heard, peer)
	if fork != nil {
		fork.LastClosing, fork.Suspects = own.Closings.ID(), []entry.Outpost{heard.From}
	}
	return fork
}

func (a *auditor) difference(l *ledger.Ledger, own *ledger.Summary, heard link.PeerStatus, peer *status.Peer) *ledger.Fork {
	name := a.Network().Name(heard.From)
	// Only committed state leaves an outpost, so no peer can know more of it than its leader.
	if held := (entry.Watermark{Count: peer.Held[a.home], Time: peer.Watermarks[a.home]}); held.Count > own.Watermark.Count || held.Time > own.Watermark.Time {
		return &ledger.Fork{Own: true, PeerHolds: &held, Why: name + " holds more of this outpost's stream than it does itself, so its disks are from the past"}
	}
	pending, now := &a.claims[heard.From], a.now()
	// Before it was restored, a peer may have made entries final that are lost now.
	if heard.Rank != pending.rank || own.Closings.ID() != pending.lastClosing {
		*pending = claim{rank: heard.Rank, lastClosing: own.Closings.ID()}
	}
	if pending.position == 0 || peer.FinalPosition <= own.Final.Position {
		pending.position, pending.hash = peer.FinalPosition, peer.FinalHash
	}
	if now < pending.nextAt {
		return nil
	}
	pending.nextAt = now + auditEvery*time.Duration(1+len(a.claims)/auditsAtOnce)
	if chain, err := status.ChainOf(own.View, a.home, peer.Held[a.home]); a.reads.Check(err) == nil && chain != peer.Chains[a.home] {
		return &ledger.Fork{Own: true, Why: name + " holds other entries of this outpost's stream than it does itself, so its disks are from the past"}
	}
	position := pending.position
	if position > own.Final.Position {
		return nil
	}
	pending.position = 0
	if hash, _, err := l.HashAt(position); a.reads.Check(err) != nil || hash == pending.hash {
		return nil
	}
	return &ledger.Fork{Why: fmt.Sprintf("%s's history differs from this one by position %d", name, position)}
}
