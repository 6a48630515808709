package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// TestRandomRestores adds to the random faults the loss of whole outposts, again
// and again and several at once, and restores of every kind. With no operator but
// for those restores, and the choice between branches, the network must converge, and lose only what it had to.
func TestRandomRestores(t *testing.T) {
	t.Parallel()
	EachSeed(t, func(t *testing.T, v Variant) { t.Logf("%+v", runLosses(t, v, nil)) })
}

// lossStorm is the state of the losses in one run.
type lossStorm struct {
	*Storm
	users        *lossClients
	sites        []*site
	lostOutposts []*lostOutpost
	// ledgers has those of the running replicas, once they have caught up with their outpost's restore.
	ledgers map[*Machine]*ledger.Ledger
	// answered is the last own entry that each machine has answered for.
	answered map[*Machine]entry.Number
	// vaultsAlone has restores see nothing but healthy vaults. aSecondAgo is then a tick from at least that long ago.
	vaultsAlone bool
	aSecondAgo  int64
	// logsHaveGaps says that replicas keep too little log for those vaults, so that a restore may name a gap.
	logsHaveGaps bool
	// scanned says how far each life's own stream has been searched for releases.
	scanned map[*check.Life]scan
	// recorded is datagrams to replay.
	recorded map[network.LinkID][][]byte
	// retired has the outposts that have retired, if only by their own word.
	retired entry.Outposts
}

// site is what the run knows of one outpost.
type site struct {
	backups []*backup
	// known is the newest committed state seen of its current life, or nil.
	known *ledger.Summary
	// closings is the last list that it answered with, and open says that its current life has answered.
	closings closing.Closings
	open     bool
	// lost is the state of the outpost as it was lost, until it is restored.
	lost *lostOutpost
	// frozen is the leader of an earlier life, which still has its memory and its disk.
	frozen *Machine
	// leftALeader says that its last loss left such a leader.
	leftALeader bool
	// source is what its current life was restored from, and sure how many own entries that has at least.
	source *backup
	sure   entry.Number
	// restored is when its current life was restored, and began when that first answered.
	restored, began time.Duration
}

// lostOutpost is an outpost that has lost its disks and awaits a restore.
type lostOutpost struct {
	site
	life *check.Life
	// disk is the backup of a disk that survived, or nil.
	disk  *backup
	home  entry.Outpost
	ended time.Duration
	// with has the outposts that were lost before this one was restored, and so take part in its closing with a later life.
	with []*lostOutpost
	// bystanders lasts until the outpost serves again.
	bystanders []bystanderCopy
}

type backup struct {
	check.Backup
	disk *vfs.MemFS
	// has is a state that it holds at least, or nil.
	has *ledger.Summary
}

// beginLosses starts a random network, and its users until stop is called.
func beginLosses(t *testing.T, v Variant, prepare ...func(*World)) (_ *lossStorm, stop func()) {
	sim := loop.NewSim(v.Seed)
	net := SmallNetwork(pick(sim, 2, 3, 3, 3, 3, 4, 5), pick(sim, 1, 3, 3, 3), func() time.Duration {
		return pick(sim, 1300*ms, 1300*ms, 20*time.Second, 70*time.Second)
	})
	// A recovery takes several round trips and its limit is in wall time, so at speed 1 all links are near ones.
	return beginLossesOn(t, v, sim, net, prepare...)
}

func beginLossesOn(t *testing.T, v Variant, sim *loop.Sim, net *network.Network, prepare ...func(*World)) (_ *lossStorm, stop func()) {
	if net.Speed = v.Speed; net.Speed == 1 {
		for i, l := range net.Links {
			net.Links[i].Delay = min(l.Delay, 1300*ms)
		}
	}
	w := NewWorld(t, sim, net)
	w.Options.Ledger.SnapshotWork = pick(sim, 5000, 20_000, 200_000)
	w.shopping, w.scheming = v.Shops, v.Scheme
	if v.Scheme {
		w.followExpiries()
	}
	if v.Dated {
		w.DatePayments()
	}
	for _, f := range prepare {
		f(w)
	}
	s := newLossStorm(w)
	s.changes = rand.New(rand.NewPCG(v.Seed, 1))
	w.Heal()
	s.watch()
	stopped, rows := false, pick(sim, 3, 3, 10, 10, 10, 30, 30, 300)
	var act func()
	act = func() {
		if !stopped {
			s.users.act(rows)
			sim.After(w.upTo(20*ms), act)
		}
	}
	act()
	return s, func() { stopped = true }
}

// runLosses makes one of the extra faults, if there are any, before each of its own.
func runLosses(t *testing.T, v Variant, extra func(*Storm, *Machine) []Fault, prepare ...func(*World)) check.Outcome {
	s, stop := beginLosses(t, v, prepare...)
	return s.run(stop, extra)
}

func (s *lossStorm) run(stop func(), extra func(*Storm, *Machine) []Fault) check.Outcome {
	w, sim := s.World, s.Sim
	losing := pick(sim, 8, 15, 30)
	for range 40 {
		sim.Run(w.upTo(pick(sim, 10*ms, 100*ms, 800*ms, 2*time.Second)))
		m := pick(sim, w.Machines()...)
		if leader := w.Leader(m.Home); leader != nil && w.rand.IntN(2) == 0 {
			m = leader
		}
		if extra != nil {
			other := pick(sim, w.Machines()...)
			s.strike(other, extra(s.Storm, other))
		}
		if w.rand.IntN(100) < losing {
			s.strike(m, s.losses(m))
			if w.rand.IntN(2) == 0 { // or else the next loss is likely to overlap this one
				s.strike(m, []Fault{{"heal all until the recoveries end", s.recover}})
			}
			continue
		}
		s.changeLinks(m)
		s.strike(m, pick(sim, s.processFaults, s.diskFaults, s.clockFaults, s.linkFaults, s.operatorActions,
			s.repairs, s.repairs, s.repairs, s.backups, s.backups, s.ghosts)(m))
	}
	stop()
	return s.judge()
}

func newLossStorm(w *World) *lossStorm {
	s := &lossStorm{
		Storm:   &Storm{World: w, copies: map[*Machine]*vfs.MemFS{}, harmed: map[*Machine]harm{}},
		ledgers: map[*Machine]*ledger.Ledger{}, answered: map[*Machine]entry.Number{}, recorded: map[network.LinkID][][]byte{},
	}
	s.users = &lossClients{World: w, evidence: w.Checker.NewRestores(), lives: map[*Machine]*check.Life{}, given: make([][]entry.ID, len(w.Outposts))}
	s.users.onReceipt = func(m *Machine, receipt ledger.Receipt) {
		if s.current(m) {
			s.serves(m, receipt.Closings)
			for _, a := range receipt.Answers {
				if a.Outcome == ledger.Accepted {
					s.answered[m] = max(s.answered[m], a.Number)
				}
			}
		}
	}
	for range w.Outposts {
		s.sites = append(s.sites, &site{})
	}
	for _, m := range w.Machines() {
		s.users.lives[m] = s.users.evidence.Life(m.Home)
		s.harmed[m] = harm{} // a restored outpost has no disk to spare, so single disks are left alone
	}
	w.tap = func(id network.LinkID, datagram []byte) {
		s.recorded[id] = append(s.recorded[id], bytes.Clone(datagram))
	}
	return s
}

// current reports whether a machine belongs to its outpost's current life.
func (s *lossStorm) current(m *Machine) bool {
	return s.users.lives[m] == s.users.evidence.Life(m.Home)
}

// watch keeps up with each outpost's state. No restore may make a replica see a fork.
func (s *lossStorm) watch() {
	for _, m := range s.Machines() {
		if process := m.process; process != nil && s.current(m) {
			m.Receive(0, func(r *replica.Replica) {
				r.InspectAsync(func(l *ledger.Ledger, err error) {
					if m.process == process && err == nil && s.current(m) {
						s.ledgers[m] = l
					}
				})
			})
		}
	}
	s.observe()
	s.Sim.After(100*ms, s.watch)
}

func (s *lossStorm) observe() {
	for _, m := range s.Machines() {
		l, site := s.ledgers[m], s.sites[m.Home]
		if l == nil {
			continue
		}
		now := l.Summary()
		s.Require(now.Fork == "", "%v sees a fork: %s", m, now.Fork)
		if site.known == nil || now.Index > site.known.Index {
			site.known = now
		}
		s.retired |= now.Roster.Retired()
		for stream := range entry.Outpost(now.View.Streams()) {
			s.users.lives[m].Holds(stream, now.View.Count(stream))
		}
		s.noteReleases(m, now)
		s.users.lives[m].Knew(branchOf(now.Closings)...)
		if accepted := now.Answer.Accepted; accepted != nil {
			s.users.lives[m].Knew(accepted.ID)
		}
		if now.Serves() {
			s.users.lives[m].Serves(s.tick())
			s.serves(m, now.Closings)
		}
	}
}

// atRest reports whether every outpost serves and makes entries final.
func (s *lossStorm) atRest() bool {
	var gone entry.Outposts // no closing waits for these, or opens them again
	for home, site := range s.sites {
		if site.known != nil && site.known.Serves() {
			gone |= site.known.Answer.Roster.Gone &^ (1 << home)
		}
	}
	for home, site := range s.sites {
		if !gone.Has(entry.Outpost(home)) && (site.known == nil || !site.known.Serves() || site.known.Answer.Frozen()) {
			return false
		}
	}
	return true
}

func branchOf(closings closing.Closings) (b check.Branch) {
	for _, c := range closings {
		b = append(b, c.ID)
	}
	return b
}

// serves records the closings under which a machine of a current life has answered.
func (s *lossStorm) serves(m *Machine, closings closing.Closings) {
	site, branch := s.sites[m.Home], branchOf(closings)
	if !site.open {
		site.began = s.Sim.Now()
		s.countBystanders(m.Home)
	}
	site.closings, site.open = closings, true
	for i, c := range slices.Backward(closings) {
		if _, opens := c.Cut(m.Home); opens {
			s.users.lives[m].Opened(branch[:i], c.ID)
			return
		}
	}
}

// leftOut reports whether a closing may give the outpost no vote (R22).
func (site *site) leftOut(home entry.Outpost) bool {
	return site.known != nil && (site.known.Roster.Left | site.known.Roster.Vacant).Has(home)
}

// bystanderCopy is what an outpost that is left out held of a lost stream.
type bystanderCopy struct {
	holder *check.Life
	held   []entry.Range
}

// hasSlotEverywhere reports whether every founder has heard of an outpost, so that no restore can overlook it.
func (s *lossStorm) hasSlotEverywhere(o entry.Outpost) bool {
	return !slices.ContainsFunc(s.sites[:s.Net.Founders()], func(site *site) bool { return site.known == nil || len(site.known.Usable) <= int(o) })
}

// countBystanders follows the end of an outpost's restore, which must have kept what every bystander held, unless that one had retired before the loss.
func (s *lossStorm) countBystanders(home entry.Outpost) {
	for _, lost := range s.lostOutposts {
		for ; lost.home == home && len(lost.bystanders) > 0; lost.bystanders = lost.bystanders[1:] {
			lost.life.HeldBy(lost.bystanders[0].holder, lost.bystanders[0].held...)
		}
	}
}

// shared is how much of a lost outpost's stream another state holds under the same ids.
func (site *site) shared(stream entry.Outpost, state *ledger.Summary) entry.Number {
	if state == nil || state.Recovering || int(stream) >= state.View.Streams() {
		return 0
	}
	n := state.View.Count(stream)
	for n > 0 && state.Closings.Name(stream, n) != site.closings.Name(stream, n) {
		n--
	}
	return n
}

// heldIn is shared, with the ranges that the state holds behind a gap.
func (site *site) heldIn(stream entry.Outpost, state *ledger.Summary) []entry.Range {
	if state == nil || state.Recovering || int(stream) >= state.View.Streams() {
		return nil
	}
	held := []entry.Range{{First: 1, Last: site.shared(stream, state)}}
	if state.Closings.Current(stream) == site.closings.Current(stream) {
		held = append(held, state.View.Ahead(stream)...)
	}
	return held
}

// copyOut makes a backup of a machine, or gives nil if its disk holds no replica yet.
func (s *lossStorm) copyOut(m *Machine, salvage bool) *backup {
	b := &backup{Backup: check.Backup{Of: s.users.lives[m], Salvaged: salvage}}
	export := raftgroup.Export
	if salvage {
		export = raftgroup.Salvage
	}
	var index uint64
	var err error
	if b.disk, index, err = m.backUp(export); err != nil {
		s.Require(s.ledgers[m] == nil || !m.votes() || errors.Is(err, disk.ErrCold) && m.standing().Lacking > 0, "%v can't be backed up: %v", m, err)
		return nil
	}
	if l := s.ledgers[m]; l != nil && (salvage || l.Summary().Index <= index) {
		b.has, b.Branch = l.Summary(), branchOf(l.Summary().Closings)
	}
	return b
}

func (s *lossStorm) backups(m *Machine) []Fault {
	keep := func(m *Machine) {
		if b := s.copyOut(m, false); b != nil {
			s.sites[m.Home].backups = append(s.sites[m.Home].backups, b)
		}
	}
	return []Fault{
		{"back up", func() { keep(m) }},
		{"back up every outpost", func() {
			for _, machines := range s.Outposts {
				keep(pick(s.Sim, machines...))
			}
		}},
	}
}

func (s *lossStorm) losses(m *Machine) []Fault {
	other := pick(s.Sim, s.Machines()...)
	// inTheDark lets payments pile up that no other outpost has.
	inTheDark := func(darken func(), lose ...*Machine) func() {
		return func() {
			darken()
			s.Sim.Run(s.upTo(pick(s.Sim, 300*ms, 3*time.Second)))
			for _, m := range lose {
				s.lose(m)
			}
		}
	}
	// Each of two outposts may then have spent credits that only the other knows.
	isolatePair := func() {
		for _, l := range s.Net.Links {
			if l.From == m.Home && l.To != other.Home || l.From == other.Home && l.To != m.Home && s.rand.IntN(2) == 0 {
				s.links[l.ID()].Weather.Dark = true
			}
		}
	}
	var everyOutpost []*Machine
	for _, machines := range s.Outposts {
		everyOutpost = append(everyOutpost, machines[m.Slot])
	}
	faults := []Fault{
		{"lose the outpost", func() { s.lose(m) }},
		{"lose the outpost in the dark", inTheDark(func() { s.Blackout(m.Home, true) }, m)},
		{"lose the outpost, back up and lose it again", func() {
			s.lose(m)
			s.Sim.Run(s.upTo(pick(s.Sim, time.Second, 6*time.Second)))
			s.backups(m)[0].Do()
			s.lose(m)
		}},
		{fmt.Sprint("lose the outpost and ", other), inTheDark(isolatePair, m, other)},
	}
	return append(append(faults, faults...), Fault{"lose every outpost", inTheDark(func() {}, everyOutpost...)})
}

// lose destroys m's outpost, and has it restored a little later. m's disk may
// survive, and so may the leader, frozen.
func (s *lossStorm) lose(m *Machine) {
	home, site := m.Home, s.sites[m.Home]
	if site.lost != nil {
		return
	}
	if s.thaw(home); s.details != nil {
		s.details.Restored(home)
	}
	s.observe()
	lost := &lostOutpost{site: *site, life: s.users.evidence.Life(home), home: home, ended: s.Sim.Now()}
	if s.vaultsAlone {
		lost.life.Vaulted(s.aSecondAgo)
	}
	if s.rand.IntN(3) == 0 {
		if lost.disk = s.copyOut(m, true); lost.disk != nil {
			lost.disk.Count = s.answered[m]
			if lost.disk.has != nil && lost.disk.has.Recovering && lost.disk.Count == 0 { // it still has what it was restored with
				lost.disk.Count = site.sure
			}
		}
	}
	var copies []check.Copy
	for peer, other := range s.sites {
		if other != site && !other.leftOut(entry.Outpost(peer)) {
			copies = append(copies, check.Copy{Holder: s.users.evidence.Life(entry.Outpost(peer)), Count: site.shared(home, other.known)})
			lost.life.HeldBy(s.users.evidence.Life(entry.Outpost(peer)), site.heldIn(home, other.known)...)
		} else if at := entry.Outpost(peer); other != site && s.hasSlotEverywhere(at) && !s.retired.Has(at) {
			lost.bystanders = append(lost.bystanders, bystanderCopy{s.users.evidence.Life(at), site.heldIn(home, other.known)})
		}
		if other.lost != nil {
			lost.with, other.lost.with = append(lost.with, other.lost), append(other.lost.with, lost)
		}
	}
	s.users.evidence.Lose(home, s.tick(), copies)
	site.lost, site.known, site.open = lost, nil, false
	s.lostOutposts = append(s.lostOutposts, lost)
	// A leader that is its group's only voter would be a whole outpost by itself.
	if leader := s.Leader(home); leader != nil && s.allVote(home) && s.rand.IntN(2) == 0 {
		site.frozen = leader
		leader.Pause(true)
	}
	site.leftALeader = site.frozen != nil
	for _, each := range s.Outposts[home] {
		delete(s.answered, each)
		if delete(s.ledgers, each); each != site.frozen {
			s.replace(each)
		}
	}
	if s.rand.IntN(2) == 0 {
		s.sendLastDatagrams(home)
	}
	if len(s.Outposts[home]) == 1 { // an only replica refuses to start with an empty disk
		s.bringBack(home)
		return
	}
	s.Sim.After(s.upTo(pick(s.Sim, ms, 300*ms, 2*time.Second)), func() { s.bringBack(home) })
}

func (s *lossStorm) allVote(home entry.Outpost) bool {
	machines := s.Outposts[home]
	return len(machines) > 1 && !slices.ContainsFunc(machines, func(m *Machine) bool { return !m.votes() })
}

// sendLastDatagrams delivers the last datagrams of a lost outpost, even those that were sent during a
// blackout, just as one of its neighbours has accepted a cut.
func (s *lossStorm) sendLastDatagrams(home entry.Outpost) {
	for _, l := range s.Net.Links {
		if l.From != home {
			continue
		}
		sent := s.recorded[l.ID()]
		var await func()
		await = func() {
			if known := s.sites[l.To].known; known == nil || known.Answer.Accepted == nil {
				s.Sim.After(20*ms, await)
				return
			}
			for _, datagram := range sent[max(0, len(sent)-400):] {
				s.inject(l.To, 0, datagram)
			}
		}
		await()
	}
}

// replace gives a machine an empty disk, for its outpost's current life.
func (s *lossStorm) replace(m *Machine) {
	m.CutPower()
	if m.Wipe(); s.forgetful.Has(m.Home) {
		m.newcomers = nil
	}
	s.users.lives[m] = s.users.evidence.Life(m.Home)
}

// thaw replaces an outpost's frozen leader, if it has one.
func (s *lossStorm) thaw(home entry.Outpost) {
	if site := s.sites[home]; site.frozen != nil {
		s.replace(site.frozen)
		site.frozen.Start()
		site.frozen = nil
	}
}

func (s *lossStorm) thawAll() {
	for home := range entry.Outpost(len(s.sites)) {
		s.thaw(home)
	}
}

// bringBack restores a lost outpost on one of its machines, and starts them all.
func (s *lossStorm) bringBack(home entry.Outpost) {
	site, restore := s.sites[home], s.restoreFromEveryCopy
	if s.Vaults == nil {
		restore = s.chooseOneCopy(home)
	}
	first := pick(s.Sim, s.Outposts[home]...)
	if first == site.frozen {
		first = s.Outposts[home][int(first.Slot+1)%len(s.Outposts[home])]
	}
	s.replace(first)
	restore(first, ledger.Restore{Rank: pick(s.Sim, 0, uint64(s.Sim.Now()), s.rand.Uint64N(1<<40))})
	site.lost, site.restored = nil, s.Sim.Now()
	for _, m := range s.Outposts[home] {
		m.Start()
	}
	if s.rand.IntN(2) == 0 {
		s.Blackout(home, false)
	}
}

// chooseOneCopy gives a restore from an outpost's surviving disk, from any of its backups, or from its peers.
func (s *lossStorm) chooseOneCopy(home entry.Outpost) func(*Machine, ledger.Restore) {
	site := s.sites[home]
	lost := site.lost
	from, again := lost.disk, false
	if from == nil && !lost.open && site.source != nil && site.source.Salvaged { // the runbook's "start again"
		from, again = site.source, true
	}
	if from == nil {
		from = &backup{}
		if n := len(site.backups); n > 0 && s.rand.IntN(5) > 0 {
			from = site.backups[pick(s.Sim, n-1, s.rand.IntN(n))]
		}
	}
	// Before a life has opened, an earlier restore may have settled the cut.
	described := from.Backup
	if lost.open {
		described.Count = max(described.Count, lost.shared(home, from.has))
	}
	if again {
		described.Count = site.sure
	}
	site.source, site.sure = from, described.Count
	s.users.evidence.Life(home).RestoredFrom(described)
	for _, other := range lost.with {
		if other.open && !s.retired.Has(home) { // no restore asks an outpost that has retired
			other.life.HeldBy(s.users.evidence.Life(home), other.heldIn(other.home, from.has)...)
		}
	}
	return func(first *Machine, r ledger.Restore) {
		if *narrate {
			fmt.Printf("at=%v RESTORE %v: backup %t, salvaged %t, sure of %d, frozen %v\n", s.Sim.Now(), first, from.disk != nil, from.Salvaged, described.Count, site.frozen)
		}
		first.restore(from.disk, r)
	}
}

// ghosts brings back what earlier lives sent.
func (s *lossStorm) ghosts(m *Machine) []Fault {
	replay := func() {
		for _, l := range s.Net.Links {
			sent := s.recorded[l.ID()]
			if l.To != m.Home || len(sent) == 0 {
				continue
			}
			sent = sent[s.rand.IntN(len(sent)):]
			for i, datagram := range sent[:min(len(sent), 300)] {
				s.inject(l.To, 400*ms+time.Duration(i)*ms, datagram)
			}
		}
	}
	return []Fault{
		{"replay old datagrams", replay},
		{"replay old datagrams to new processes", func() { m.everywhere(func(m *Machine) { m.Kill(); m.Start() })(); replay() }},
		{"wake the frozen leaders", func() {
			for _, site := range s.sites {
				if site.frozen != nil {
					site.frozen.Pause(false)
				}
			}
		}},
		{"replace its frozen leader", func() { s.thaw(m.Home) }},
	}
}

// recover keeps everything healed until every outpost serves and makes entries final again.
func (s *lossStorm) recover() {
	// A restored replica that has lost power waits for the operator while an old one is about.
	thawAt := s.Sim.Now() + s.upTo(5*time.Second)
	// On a lossy link, word of what a peer holds can come well before the entries.
	lossy, loss := s.anyOutpost(), pick(s.Sim, 0, 0.5)
	// A newcomer can join only once the recoveries are over, and each step of that waits for a round of reports.
	joins := time.Duration(len(s.Outposts)-s.Net.Founders()) * s.Net.Wall(time.Minute)
	s.Await(2*time.Minute+joins, "every outpost to recover", func() bool {
		if s.Heal(); s.Sim.Now() > thawAt {
			s.thawAll()
		} else {
			s.weather(lossy, func(w *emulator.Weather) { w.Loss = loss })
		}
		s.chooseABranch()
		s.restoreAgainIfTold()
		return s.atRest()
	})
}

// restoreAgainIfTold is the operator's part once an alarm says that the vault has gained commands since a restore read it.
// A frozen leader that wakes can still ship what it had committed.
func (s *lossStorm) restoreAgainIfTold() {
	for _, m := range s.Machines() {
		if m.process != nil && m.Replica.Leading() && m.Replica.CheckDisks() != nil && m.alarmSays("since the restore read it") {
			gained := slices.ContainsFunc(slices.Collect(maps.Values(s.Vaults[m.Home].putAt)), func(at time.Duration) bool { return at >= s.sites[m.Home].restored })
			s.Require(gained && s.sites[m.Home].leftALeader, "%v has halted, though no old leader has put anything in its vault since its restore", m)
			s.strike(m, []Fault{{"restore it again", func() { s.lose(m) }}})
		}
	}
}

// chooseABranch is the operator's part once an alarm says that backups have been through different restores. A running
// outpost's branch stands, or else any. The outposts on other branches are restored again, without the backups of those.
func (s *lossStorm) chooseABranch() {
	// Only a leader raises that alarm, and to ask every replica for its status took a quarter of a run.
	stopped := slices.ContainsFunc(s.Machines(), func(m *Machine) bool {
		return s.ledgers[m] != nil && m.process != nil && m.Replica.Leading() && m.alarmSays(diverged)
	})
	if !stopped || slices.ContainsFunc(s.sites, func(site *site) bool { return site.known == nil }) {
		return
	}
	chosen := pick(s.Sim, s.sites...).known
	for _, site := range s.sites {
		if _, extends := site.known.Closings.Since(chosen.Closings.ID()); chosen.Recovering && (extends || !site.known.Recovering) {
			chosen = site.known
		}
	}
	contradicts := func(other *ledger.Summary) bool {
		n := min(len(other.Closings), len(chosen.Closings))
		return other.Closings[:n].ID() != chosen.Closings[:n].ID()
	}
	for home, site := range s.sites {
		if site.known != nil && contradicts(site.known) {
			site.backups = slices.DeleteFunc(site.backups, func(b *backup) bool { return b.has == nil || contradicts(b.has) })
			if site.source = nil; s.Vaults != nil {
				s.NewVault(entry.Outpost(home))
			}
			s.strike(s.Outposts[home][0], []Fault{{"give up its branch", func() { s.lose(s.Outposts[home][0]) }}})
		}
	}
}

// judge heals everything, repeats every request, and checks the outcome.
func (s *lossStorm) judge() check.Outcome {
	s.supervised = true
	s.recover()
	s.thawAll()
	s.Sim.Run(10 * time.Second) // planned blackouts end
	s.Heal()
	s.awaitRoster()
	s.users.repeatAll()
	s.Await(time.Minute, "every call to be answered", func() bool { return s.unsettled == 0 })
	s.Sim.Run(time.Second)
	for home, site := range s.sites {
		s.count[home] = site.known.Watermark.Count
	}
	s.Converge()
	closings := s.sites[s.staying()[0].Home].known.Closings
	for _, lost := range s.lostOutposts {
		if _, stands := closings.Since(lost.closings.ID()); lost.open && !stands {
			lost.life.Overruled()
		}
	}
	for home := range s.left.All() {
		if _, stands := closings.Since(s.sites[home].closings.ID()); s.sites[home].open && !stands { // it has no link to hear that by
			s.users.evidence.Life(home).Overruled()
			s.users.evidence.Lose(home, s.tick(), nil)
		}
		s.users.evidence.Retired(home)
	}
	s.Checker.Closings = closings
	outcome, err := s.users.evidence.Settle(s.export(s.staying()[0]), closings.Name)
	s.Must(err)
	s.Finish()
	owed := outcome.Covered
	for _, site := range s.sites {
		owed -= site.known.Owed
	}
	s.Require(owed == 0, "the alarms miss %d of the covers", owed)
	s.requireSettled()
	return outcome
}
