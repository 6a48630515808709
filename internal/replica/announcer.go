package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/signers"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/status"
)

// statusEvery is the mission time for which an encoded status is reused. It matches an idle outpost's steps.
const statusEvery = idleStepEvery

// announcer gives the links what this outpost tells the others: its streams, its watermarks and its status.
type announcer struct {
	place
	state    *state
	now      func() time.Duration
	reporter interface {
		Own(*ledger.Summary) status.Outpost
	}
	closer    announcedCloser
	registrar interface {
		lacked(*roster.Roster) []roster.Site
	}
	carrying interface {
		tell(*status.Peer, *ledger.Summary)
	}
	notary interface{ News() signers.News }
	links  interface{ FollowNetwork() }
	reads  readChecker
	// onFrozen is called for each summary in which finality waits for a closing.
	onFrozen func()

	latest   atomic.Pointer[ledger.Summary]
	holdings atomic.Pointer[link.Holdings]

	// status is the last encoded status, made at statusAt from statusOf. They are used only on the apply loop.
	status   []byte
	statusAt time.Duration
	statusOf *ledger.Summary
	// shown is the network that the links were last given. It belongs to the apply loop too.
	shown *network.Network

	mu      sync.Mutex
	waiting []awaitedSummary
}

// announcedCloser is what the announcer needs of the closer.
type announcedCloser interface {
	answer(*ledger.Summary) closing.Answer
	heardOfRestore() bool
}

// awaitedSummary is a task to run once a summary has been published with at least this index.
type awaitedSummary struct {
	index uint64
	task  func()
}

// Holdings implements link.Ledger. It is nil until the ledger has been opened.
func (a *announcer) Holdings() *link.Holdings { return a.holdings.Load() }

// summary is the last that was published, or nil.
func (a *announcer) summary() *ledger.Summary { return a.latest.Load() }

// publish shows the links a new committed state.
func (a *announcer) publish(s *ledger.Summary) {
	net := a.Network()
	changed := a.shown != nil && net != a.shown && len(net.Outposts) == len(s.Usable)
	if changed {
		a.shown = net
	}
	a.latest.Store(s)
	if now := a.now(); !a.state.leading.Load() {
		a.status = nil
	} else if a.status == nil || changed || now-a.statusAt >= a.net.Wall(statusEvery) || len(s.Closings) != len(a.statusOf.Closings) || s.Revoked != a.statusOf.Revoked {
		a.status, a.statusAt, a.statusOf = a.encodeStatus(s), now, s
	}
	holdings := &link.Holdings{
		Streams: s.View, Watermarks: a.watermarks(s), Seq: s.Index, Status: a.status, Cursor: s.LinkCursor,
		Incarnations: a.incarnations(s), Withheld: a.withheld(s), Rank: s.Rank, Recovering: s.Recovering, Contacts: s.Contacts, Advices: s.Advices,
		Network: a.shown, Details: s.Details, Sheaves: s.EveryOutpostReads(ledger.Format7),
	}
	if a.shown != nil && len(s.Usable) != len(a.shown.Outposts) { // the replica is replaying its log, and has yet to come to the last join
		holdings = nil
	}
	if a.holdings.Store(holdings); changed {
		a.links.FollowNetwork()
	}
	if s.Answer.Frozen() {
		a.onFrozen()
	}
	a.mu.Lock()
	waiting := a.waiting
	a.waiting = nil
	a.mu.Unlock()
	for _, w := range waiting {
		a.afterPublishing(w.index, w.task)
	}
}

// afterPublishing runs task once the published summary has reached index, which may be at once.
func (a *announcer) afterPublishing(index uint64, task func()) {
	a.mu.Lock()
	s := a.summary()
	due := s != nil && s.Index >= index
	if !due {
		a.waiting = append(a.waiting, awaitedSummary{index, task})
	}
	a.mu.Unlock()
	if due {
		task()
	}
}

// watermarks lists the watermarks to announce. It includes other streams' usable watermarks, with no
// clock, because the links keep those only in memory and a dark outpost can't repeat its promise.
func (a *announcer) watermarks(s *ledger.Summary) []link.StreamWatermark {
	if s.Recovering { // a backup's watermarks may be of entries that are lost
		return nil
	}
	home := a.home
	watermarks := []link.StreamWatermark{{Stream: home, Watermark: s.Watermark, Clock: s.Reading, InDoubt: s.Doubts.Lasts(home) || s.Remaking}}
	if s.Promise.Time != 0 {
		watermarks = append(watermarks, link.StreamWatermark{Stream: home, Watermark: s.Promise, Clock: s.Reading, Promise: true})
	}
	for stream := range entry.Outpost(len(s.Usable)) {
		if stream != home {
			watermarks = append(watermarks, link.StreamWatermark{Stream: stream, Watermark: entry.Watermark{Count: s.View.Count(stream), Time: s.Usable[stream]}})
		}
	}
	return watermarks
}

// encodeStatus gives the outpost's status, or nil if its streams can't be read.
func (a *announcer) encodeStatus(s *ledger.Summary) []byte {
	own := status.Peer{Outpost: a.reporter.Own(s), Answer: a.closer.answer(s), Revoked: s.Revoked}
	for stream, count := range own.Held {
		chain, err := status.ChainOf(s.View, entry.Outpost(stream), count)
		if a.reads.Check(err) != nil {
			return nil
		}
		own.Chains = append(own.Chains, chain)
	}
	a.carrying.tell(&own, s)
	own.Signers = a.notary.News()
	if !s.Roster.Changed() {
		return own.Encode()
	}
	news := status.NewsOf(s, a.registrar.lacked(&s.Roster))
	return append(news.Append(nil), own.Encode()...)
}

// incarnations tells the links which incarnations to carry.
func (a *announcer) incarnations(s *ledger.Summary) link.Incarnations {
	// After a restore in format 1, the previous release takes no payload that has no label.
	restored := s.Answer.HasPromised() || len(s.V1Restores) > 0
	// A newcomer or a leaver may be left out of every ballot, and yet be the restored outpost's only source of entries.
	restored = restored || s.Answer.Roster.Aside && a.closer.heardOfRestore()
	return link.Incarnations{Closings: s.Closings, Restored: restored, Recovering: s.Answer.Recovering}
}

// withheld tells the links which streams not to send yet.
func (a *announcer) withheld(s *ledger.Summary) []bool {
	if !s.EveryOutpostReads(a.oldest) {
		return slices.Repeat([]bool{true}, len(s.Usable))
	}
	return s.Unchecked
}
