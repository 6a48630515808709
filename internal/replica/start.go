package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
	"meridian.example/meridian/internal/replica/health"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/report"
	"meridian.example/meridian/internal/replica/status"
)

// scrubEvery paces the search for damage in old data. At this pace it reads 180 GB of history a day.
const scrubEvery = time.Second

// Start starts a replica on its data folder. It gives each part all that the part may use.
func Start(c Config) (*Replica, error) {
	c.Options.LowDisk = cmp.Or(c.Options.LowDisk, DefaultLowDisk)
	c.Options.Ledger.Keys.Reserve = reserveOf(c.Options.LowDisk)
	bound := newDiskBound(c.Network.Outposts[c.Home].Disk)
	bound.fit(&c.Options)
	c.shareMemory()
	c.Options.StepLimit = cmp.Or(c.Options.StepLimit, 1<<18)
	here := place{net: c.Network, atlas: newAtlas(&c), home: c.Home, slot: c.Slot, oldest: c.Options.oldestFormat()}
	// The stepper and the reporter are filled in last, but the parts that they use must be able to call them.
	r := &Replica{place: here, state: state{floor: here.oldest}, onFatal: c.OnFatal, onGiveUp: c.OnGiveUp, stepper: new(stepper), reporter: new(report.Reporter), monitor: health.NewMonitor(c.Runtime)}
	state, group, links, now := &r.state, &r.group, &r.links, c.Runtime.Now
	group.listed, _ = c.listed()

	// Proposals have a loop to themselves, so that nothing slow delays them.
	// So do closings, since rehearsing one can take minutes.
	proposing, chores, closings := c.Runtime.NewLoop("propose"), c.Runtime.NewLoop("chores"), c.Runtime.NewLoop("closing")
	loops := ledger.NewLoops(c.Runtime)
	r.monitor.Watch("propose", proposing, health.Payments)
	r.Watch("chores", chores)
	r.Watch("ingest", loops.Ingest)
	r.Watch("final", loops.Final)

	r.time = newTimekeeper(here, c.Host, c.FS, c.Log)
	r.vault = &vaulting{place: here, state: state, group: group, now: now, clock: r.time, bound: bound, reports: new(atomic.Pointer[backlogView])}
	r.space = newDiskSpace(here, c.Host, c.Options.LowDisk)
	r.keys = newKeyKeeper(&keyKeeper{place: here, state: state, ring: c.Keys, save: c.SaveKeys, log: c.Log})
	r.gossip = newGossip(&gossip{
		reads: c.Options.ReadsFormat, place: here, state: state, host: c.Host, now: now, log: c.Log, fs: c.FS, dir: c.Dir,
		group: group, clock: r.time, reporter: r.reporter, space: r.space, bound: bound, vault: &r.vault.watch, keys: r.keys,
	})
	r.formats = &peerFormats{place: here, allUpgraded: c.AllUpgraded, reports: func() []link.OutpostStatus { return r.links.Status().Outposts }}
	r.digests = &digests{place: here, state: state, log: c.Log, group: group, stepper: r.stepper}
	r.controller = &controller{slot: c.Slot, state: state, digests: r.digests, clock: r.time, group: group, vault: r.vault}
	r.proposer = newProposer(&proposer{loop: proposing, chores: chores, now: now, state: state, clock: r.time, control: r.controller, group: group})
	r.retries = &retries{proposer: r.proposer, replica: r, underWay: map[uint64]*firstAttempt{}}
	r.closer = newCloser(closings, &closer{
		place: here, state: state, random: c.Runtime.Uint64, wall: r.time.wall,
		recalled: c.recalled(), commit: r.controller.commit, check: r.Check,
	})
	r.dismisser = &dismisser{place: here, state: state, keys: c.Keys, send: c.SendTo, control: r.controller}
	registrar := &registrar{place: here, state: state, recalled: c.recalled(), links: links, reporter: r.reporter, control: r.controller}
	r.carrying, r.notary = newCarrying(&c, r), newNotary(r)
	r.announcer = &announcer{
		place: here, state: state, now: now, shown: here.Network(),
		reporter: r.reporter, closer: r.closer, registrar: registrar, carrying: r.carrying, notary: r.notary, links: links, reads: r, onFrozen: r.closer.wake,
	}
	auditor := newAuditor(&auditor{place: here, state: state, loop: chores, now: now, closer: r.closer, registrar: registrar, carrying: r.carrying, control: r.controller, reads: r})
	backlogs := &backlogs{place: here, state: state, links: links, reads: r, latest: r.vault.reports}
	*r.stepper = stepper{
		place: here, state: state, loop: proposing, trigger: loop.Trigger(proposing, r.stepper.step), now: now, limit: c.Options.StepLimit,
		links: r.carrying, clock: r.time, reporter: r.reporter, proposer: r.proposer, control: r.controller, space: r.space, gossip: r.gossip, formats: r.formats,
		announcer: r.announcer, digests: r.digests, auditor: auditor, registrar: registrar, backlogs: backlogs, group: group,
	}
	links.Links = link.Start(link.Config{
		Runtime: r.monitor.Watching(health.Background), Network: here.Network(), Home: c.Home, Slot: c.Slot, Keys: c.Keys, Ledger: r.announcer, Clock: r.time.Now,
		FS: c.FS, Dir: c.FS.PathJoin(c.Dir, "shards"), SpareDisk: func() int64 { return min(r.space.beyondReserve(c.Slot), bound.spare.Load()) },
		Addresses: c.Addresses, Send: r.vault.muffle(c.SendDatagram), Muffled: r.vault.muffled, Flush: c.FlushDatagrams, Damaged: func(err error) { _ = r.Check(err) },
		Entrance: func(s []byte) link.Entrance { return status.Entrance(s, c.Network.Founders()) }, Wake: r.stepper.onWork, Forward: group.forwardToLeader,
		AdoptContacts: func(p *contacts.Plan) { chores.Post(func() { r.adoptContacts(p) }) },
		Log:           c.Log, Options: c.Options.Link,
	})
	r.connectReporter()

	// The group may call the machine at once, so the apply loop is paused until the parts can reach the group.
	apply := &pausedLoop{Loop: c.Runtime.NewLoop("apply")}
	files := cold.Over(c.FS)
	founders, joined := ledger.Founding(c.Network, c.Home)
	machine := &machine{
		state: state, atlas: here.atlas, apply: apply, log: c.Log, onGivenUp: c.OnGivenUp,
		newcomers: &newcomers{save: c.SaveNewcomers, log: c.Log, saved: slices.Clone(c.Newcomers)},
		config: ledger.Config{
			FS: files, Names: founders, Joined: joined, Home: c.Home, Genesis: entry.TimeOf(c.Network.Genesis), Openings: c.Openings,
			Founded: ledger.Format(c.Network.Format), Speed: c.Network.Speed, Loops: loops, Runtime: c.Runtime, Log: c.Log, Options: c.Options.Ledger, OnError: r.fail,
		},
		clock: r.time, digests: r.digests, announcer: r.announcer, vault: r.vault,
		group: group, monitor: r.monitor, stepper: r.stepper, links: links, backlogs: backlogs, chores: chores,
	}
	machine.config.Options.Keys.PeerAway = group.peerAway
	r.vault.gossip = r.gossip
	r.vault.connect(&c, chores, *r.controller, func() { apply.Post(machine.updateSending) })
	r.vault.fs = files
	g, err := raftgroup.Start(raftgroup.Config{
		Runtime: c.Runtime, FS: c.FS, Dir: c.Dir, Slot: c.Slot, Replicas: len(c.Network.Outposts[c.Home].Replicas), Listed: c.listed,
		Transport: c.Transport, Witness: c.Witness, ApplyLoop: apply, Machine: machine, Space: r.space.ofReplica, Spare: func() int64 { return r.space.spareAt(c.Slot) },
		Monitor: r.monitor, About: r.gossip.tell, OnAbout: r.gossip.hear, OnDeposed: func() { r.links.SetLeading(false) },
		OnForward: r.links.AcceptForwarded, OnDigest: r.digests.hear, Shipped: r.vault.wanted, Forked: r.vault.halted, OnColdStart: r.vault.doubt, OnFatal: c.OnFatal,
		Cold: files, VaultHolds: r.vault.holds(), Buildings: c.buildings,
		ReadArchive: r.vault.readArchive(), Verified: r.vault.verified(),
		AmendVault:         r.vault.amend(),
		VaultWaits:         r.vault.keeper.Waits,
		ReadVault:          r.vault.readPart(),
		SumsExtents:        func() bool { return state.format() >= ledger.Format7 },
		FoundedBeforeLeaps: ledger.Format(c.Network.Format) < ledger.Format5,
		Log:                c.Log, Options: c.Options.Group,
	})
	if err != nil {
		r.links.Stop()
		return nil, err
	}
	group.Store(g)
	apply.resume()
	r.vault.start()

	days := &dayCloser{place: here, state: state, control: r.controller}
	watch := linkWatch{place: here, links: links.Links, at: now()}
	loop.Every(chores, raftgroup.AboutEvery, func() {
		self := r.gossip.survey()
		r.keys.keep(now(), r.gossip.All(), r.controller)
		r.notary.Keep(r.ledger.Load())
		registrar.attend()
		days.attend()
		r.monitor.Observe(watch.look(now()), self.CPU, self.Faults|r.reachFault())
		r.reporter.WatchFinality(c.Network.Mission(raftgroup.AboutEvery))
	})
	loop.Every(c.Runtime.NewLoop("release"), health.Round, r.releaseCallers)
	if c.SendTo != nil && c.Network.Emulator == nil { // an emulated outpost has only one site
		loop.Every(chores, dismissEvery, r.dismisser.dismiss)
	}
	if bound.bytes > 0 {
		loop.Every(c.Runtime.NewLoop("bound"), measureEvery, func() {
			if l := r.ledger.Load(); l != nil {
				bound.measured(g.Listing().Kept, l.ReferenceBytes(), links.DiskBytes())
			}
		})
	}
	loop.Every(proposing, compareEvery, r.digests.compare)
	loop.Every(chores, c.Network.Wall(backlogsEvery), backlogs.look)
	loop.Every(chores, c.Network.Wall(outlook.LoadsEvery), func() { _ = r.Check(r.reporter.WatchLoads()) })
	loop.Every(chores, scrubEvery, func() {
		g.Scrub()
		r.carrying.feeder.Look()
		r.time.remember()
	})
	return r, nil
}
