package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
)

const (
	// noteEvery is the mission time for which a note is reused.
	noteEvery = time.Second
	// auditEvery is the wall time between comparisons of hashes with one peer. Each replays a little history.
	auditEvery = time.Second
)

// news is what the outpost tells the others, and the check of what they tell it.
type news struct {
	r        *Replica
	latest   atomic.Pointer[ledger.Summary]
	holdings atomic.Pointer[link.Holdings]

	// On the apply loop.
	note   []byte
	noteAt time.Duration
	noteOf *ledger.Summary

	// On the chores loop, by outpost.
	claims []claim
}

// claim is a peer's word on its final history, waiting until ours is as long.
type claim struct {
	// rank and lineage are those under which it was made.
	rank, lineage uint64
	position      entry.Position
	hash          entry.Hash
	nextAt        time.Duration
}

func newNews(r *Replica) *news {
	return &news{r: r, claims: make([]claim, len(r.config.Network.Outposts))}
}

// Holdings implements link.Ledger. It is nil until the ledger has been opened.
func (n *news) Holdings() *link.Holdings { return n.holdings.Load() }

func (n *news) summary() *ledger.Summary { return n.latest.Load() }

// publish shows the links a new committed state.
func (n *news) publish(s *ledger.Summary) {
	n.latest.Store(s)
	c := &n.r.config
	if now := c.Runtime.Now(); !n.r.leading.Load() {
		n.note = nil
	} else if n.note == nil || now-n.noteAt >= c.Network.Wall(noteEvery) || len(s.Lineage) != len(n.noteOf.Lineage) {
		n.note, n.noteAt, n.noteOf = n.write(s), now, s
	}
	n.holdings.Store(&link.Holdings{
		Streams: s.View, Watermarks: n.marks(s), Seq: s.Index, Status: n.note, Cursor: s.LinkCursor,
		Names: names(s), Withheld: s.Unchecked, Rank: s.Rank, Recovering: s.Recovering,
	})
	if s.Answer.Frozen() {
		n.r.closer.consider()
	}
}

// marks includes other streams' usable watermarks, with no clock. The links keep
// those only in memory, and a dark outpost can't repeat its promise.
func (n *news) marks(s *ledger.Summary) []link.StreamWatermark {
	if s.Recovering { // a backup's watermarks may be of entries that are lost
		return nil
	}
	home := n.r.config.Home
	marks := []link.StreamWatermark{{Stream: home, Watermark: s.Watermark, Clock: s.Reading}}
	if s.Promise.Time != 0 {
		marks = append(marks, link.StreamWatermark{Stream: home, Watermark: s.Promise, Clock: s.Reading, Promise: true})
	}
	for stream := range entry.Outpost(len(s.Usable)) {
		if stream != home {
			marks = append(marks, link.StreamWatermark{Stream: stream, Watermark: entry.Watermark{Count: s.View.Count(stream), Time: s.Usable[stream]}})
		}
	}
	return marks
}

// write gives the outpost's note, or nil if its streams can't be read.
func (n *news) write(s *ledger.Summary) []byte {
	own := note{OutpostStatus: n.r.ownStatus(s), answer: n.r.closer.answer(s)}
	for stream, count := range own.Held {
		chain, err := chainOf(s.View, entry.Outpost(stream), count)
		if n.r.Check(err) != nil {
			return nil
		}
		own.chains = append(own.chains, chain)
	}
	return own.encode()
}

// audit compares peers' notes with this outpost's own history (R5), and passes on their answers (R14).
func (n *news) audit(notes, outranked []link.PeerStatus) {
	if len(notes)+len(outranked) == 0 {
		return
	}
	n.r.chores.Post(func() {
		for _, heard := range outranked {
			if peer, err := decodeNote(heard.Data, len(n.claims)); err == nil {
				n.r.closer.hearEchoes(&peer.answer)
			}
		}
		for _, heard := range notes {
			n.r.closer.hearRank(heard)
			peer, err := decodeNote(heard.Data, len(n.claims))
			l := n.r.ledger.Load()
			if err != nil || l == nil || heard.From == n.r.config.Home {
				continue
			}
			n.r.closer.hear(heard, &peer)
			if fork := n.compare(l, heard, &peer); fork != nil && isNews(fork, l.Summary()) {
				n.r.ControlAsync(ledger.Control{Fork: fork}, func(error) {}) // if it fails, the next note brings it up again
			}
		}
	})
}

func isNews(fork *ledger.Fork, s *ledger.Summary) bool {
	return s.Fork == "" || fork.Own && !s.Halted
}

func (n *news) compare(l *ledger.Ledger, heard link.PeerStatus, peer *note) *ledger.Fork {
	own := l.Summary()
	// What an outpost holds may yet be cut, while it recovers or lacks a closing.
	lacks := peer.answer.Lineage != own.Lineage.ID() && peer.answer.Closings <= len(own.Lineage)
	if own.Recovering || heard.Recovering || lacks || peer.answer.Root != own.Answer.Root {
		return nil
	}
	fork := n.difference(l, own, heard, peer)
	if fork != nil && own.Format >= ledger.Format2 {
		fork.Lineage, fork.Suspects = own.Lineage.ID(), []entry.Outpost{heard.From}
	}
	return fork
}

func (n *news) difference(l *ledger.Ledger, own *ledger.Summary, heard link.PeerStatus, peer *note) *ledger.Fork {
	c := &n.r.config
	name := c.Network.Name(heard.From)
	// Only committed state leaves an outpost, so no peer can know more of it than its leader.
	if held := (entry.Watermark{Count: peer.Held[c.Home], Time: peer.Watermarks[c.Home]}); held.Count > own.Watermark.Count || held.Time > own.Watermark.Time {
		return &ledger.Fork{Own: true, PeerHolds: &held, Why: name + " holds more of this outpost's stream than it does itself, so its disks are from the past"}
	}
	pending, now := &n.claims[heard.From], c.Runtime.Now()
	// Before it was restored, a peer may have made entries final that are lost now.
	if heard.Rank != pending.rank || own.Lineage.ID() != pending.lineage {
		*pending = claim{rank: heard.Rank, lineage: own.Lineage.ID()}
	}
	if pending.position == 0 || peer.FinalPosition <= own.Final.Position {
		pending.position, pending.hash = peer.FinalPosition, peer.FinalHash
	}
	if now < pending.nextAt {
		return nil
	}
	pending.nextAt = now + auditEvery
	if chain, err := chainOf(own.View, c.Home, peer.Held[c.Home]); n.r.Check(err) == nil && chain != peer.chains[c.Home] {
		return &ledger.Fork{Own: true, Why: name + " holds other entries of this outpost's stream than it does itself, so its disks are from the past"}
	}
	position := pending.position
	if position > own.Final.Position {
		return nil
	}
	pending.position = 0
	if hash, _, err := l.HashAt(position); n.r.Check(err) != nil || hash == pending.hash {
		return nil
	}
	return &ledger.Fork{Why: fmt.Sprintf("%s's history differs from this one by position %d", name, position)}
}
