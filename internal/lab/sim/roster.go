package sim

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica"
)

// rosterState is the operator's part in joins, moves and leaves (R22). World.Net lists newcomers from the start, and no outpost's own file lists a later one.
type rosterState struct {
	// stopped outposts are not started by anything. furnished newcomers have the usual accounts, and those in left have retired.
	stopped, furnished, left entry.Outposts
	// retiring outposts have been told to leave, and so close their accounts.
	retiring entry.Outposts
	// recovering has the leavers that were last seen waiting for a closing.
	recovering entry.Outposts
	// forgetful outposts lose their folders' lists of newcomers with their data.
	forgetful entry.Outposts
	// files has the network file of each outpost, once one has moved.
	files []*network.Network
	// errands says of each whether it is done.
	errands []*bool
	// furnish, if set, opens a newcomer's accounts in place of the usual clients.
	furnish func(*ledger.Batch)
}

// WithNewcomers adds so many newcomers to a network. link gives the link from each to an earlier outpost.
func WithNewcomers(n *network.Network, count int, link func(newcomer entry.Outpost) network.Link) *network.Network {
	for range count {
		slot := entry.Outpost(len(n.Outposts))
		there := link(slot)
		back := there
		there.From, back.From, back.To = slot, there.To, slot
		n.Links = append(n.Links, there, back)
		n.Outposts = append(n.Outposts, network.Outpost{
			Name: "new-" + string('a'+rune(slot)), Incarnation: 1000 + entry.Incarnation(slot), Replicas: slices.Clone(n.Outposts[0].Replicas),
		})
	}
	return n
}

func (w *World) openingsAt(home entry.Outpost) entry.Number {
	if int(home) >= w.Net.Founders() {
		return 0
	}
	return accountsEach
}

func (w *World) fileAt(home entry.Outpost) *network.Network {
	if w.files != nil {
		return w.files[home]
	}
	return w.Net.UpTo(max(w.Net.Founders(), int(home)+1))
}

// staying lists the machines of the outposts that are to end with the whole history.
func (w *World) staying() []*Machine {
	return slices.DeleteFunc(w.Machines(), func(m *Machine) bool { return (w.left | w.stopped).Has(m.Home) })
}

// An errand looks at an outpost's state. It gives any command to commit there, and says whether all is as it should be.
type errand func(*ledger.Summary) (_ *roster.Command, done bool)

// operate runs an errand again and again, as an operator would, until it is done.
func (w *World) operate(at entry.Outpost, look errand) { w.runErrand(at, false, look) }

// insist is operate for a change that the loss of every outpost may undo, and so it never stops.
func (w *World) insist(at entry.Outpost, look errand) { w.runErrand(at, true, look) }

func (w *World) runErrand(at entry.Outpost, forever bool, look errand) {
	done := new(false)
	w.errands = append(w.errands, done)
	var try func()
	try = func() {
		if *done && !forever {
			return
		}
		w.anyReplica(at).Receive(0, func(r *replica.Replica) {
			r.InspectAsync(func(l *ledger.Ledger, err error) {
				var command *roster.Command
				if err == nil && (forever || !*done) {
					command, *done = look(l.Summary())
				}
				if command != nil {
					r.ControlAsync(ledger.Control{Roster: command}, func(error) {})
				}
			})
		})
		w.Sim.After(100*ms, try)
	}
	try()
}

func (w *World) errandsDone() bool {
	return !slices.ContainsFunc(w.errands, func(done *bool) bool { return !*done })
}

// Add gives a newcomer its slot, and the usual accounts once it serves. Earlier newcomers must be added too.
func (w *World) Add(newcomer entry.Outpost) {
	site := roster.SiteIn(w.Net.UpTo(int(newcomer)+1), newcomer)
	for sponsor := range newcomer {
		w.insist(sponsor, func(s *ledger.Summary) (*roster.Command, bool) {
			if named, _ := s.Roster.Sponsor(); named == sponsor && len(s.Roster.Members) == int(newcomer) {
				return &roster.Command{Seat: &site}, true
			}
			return nil, true
		})
	}
	w.operate(newcomer, func(s *ledger.Summary) (*roster.Command, bool) {
		if s.Serves() {
			w.openAccountsAt(newcomer)
		}
		return nil, s.Serves()
	})
}

func (w *World) openAccountsAt(home entry.Outpost) {
	var calls []*Call
	for number := uint32(1); number <= accountsEach; number++ {
		r := ledger.Request{Kind: entry.Open, To: entry.NewAccount(home, number), Amount: rich, Memo: "Settler", Key: w.newKey()}
		if number <= watchedAccounts {
			r.Amount = poor
		}
		if b := (&ledger.Batch{Requests: []ledger.Request{r}}); w.furnish != nil {
			w.furnish(b)
		} else {
			calls = append(calls, w.Submit(b))
		}
	}
	w.operate(home, func(*ledger.Summary) (*roster.Command, bool) {
		if !slices.ContainsFunc(calls, func(c *Call) bool { return c.Answers == nil }) {
			w.furnished |= 1 << home
			for number := range uint32(watchedAccounts) {
				w.Checker.Watch(entry.NewAccount(home, number+1), poor)
			}
		}
		return nil, w.furnished.Has(home)
	})
}

// Retire has an outpost leave, with its money going into an account.
func (w *World) Retire(leaver entry.Outpost, into entry.Account) {
	w.retiring |= 1 << leaver
	w.insist(leaver, func(s *ledger.Summary) (*roster.Command, bool) {
		if w.recovering &^= 1 << leaver; !s.Serves() {
			w.recovering |= 1 << leaver
		}
		if !s.Roster.Leaving.Has(leaver) && (int(leaver) < w.Net.Founders() || w.furnished.Has(leaver)) {
			return &roster.Command{Leave: into}, true
		}
		return nil, true
	})
	w.insist(into.Home(), func(s *ledger.Summary) (*roster.Command, bool) {
		w.left = w.left&^(1<<leaver) | s.Roster.Retired()&(1<<leaver)
		return nil, w.left.Has(leaver)
	})
}

// Stop ends an outpost's processes, until Restart.
func (w *World) Stop(home entry.Outpost) {
	w.stopped |= 1 << home
	w.Outposts[home][0].everywhere((*Machine).CutPower)()
}

// Restart undoes Stop.
func (w *World) Restart(home entry.Outpost) {
	w.stopped &^= 1 << home
	w.Revive(home)
}

// Move ends an outpost's links for good, and gives it a short one to a survivor. Only the outpost's own file shows that. The caller restores it.
func (w *World) Move(home, beside entry.Outpost) {
	files := make([]*network.Network, len(w.Outposts))
	for o := range files {
		files[o] = w.fileAt(entry.Outpost(o))
	}
	site := roster.SiteIn(w.Net, home)
	for _, l := range site.Links {
		w.severed = append(w.severed, l.ID())
	}
	site.Links, site.Edition = nil, network.Edition(w.missionTime().UTC().Unix())
	for _, id := range []network.LinkID{{From: home, To: beside}, {From: beside, To: home}} {
		l := network.Link{From: id.From, To: id.To, Delay: 300 * ms, Rate: 100_000_000}
		site.Links, w.links[id] = append(site.Links, l), emulator.NewModel(l, w.Net.Speed, w.rand.Uint64())
		w.severed = slices.DeleteFunc(w.severed, func(other network.LinkID) bool { return other == id })
	}
	w.Net = w.Net.Clone()
	site.PutIn(w.Net)
	files[home], w.files = w.Net, files
	w.insist(beside, func(s *ledger.Summary) (*roster.Command, bool) {
		if int(home) < len(s.Roster.Members) && slices.Equal(s.Roster.Site(home).Links, site.Links) {
			return nil, true
		}
		return &roster.Command{Move: &site}, false
	})
}

// awaitRoster waits until every join and leave is over, and counts their entries among those that the history must have.
func (w *World) awaitRoster() {
	if w.errands == nil {
		return
	}
	w.Await(w.Net.Wall(10*time.Minute)+90*time.Second, "every join and leave to end", w.errandsDone)
	for home := range (entry.FirstOutposts(len(w.Outposts)) &^ (w.left | w.stopped)).All() {
		w.operate(home, func(s *ledger.Summary) (*roster.Command, bool) {
			for stream := range (w.left | 1<<home).All() {
				w.count[stream] = max(w.count[stream], s.View.Count(stream))
			}
			return nil, true
		})
	}
	w.Await(time.Minute, "every outpost to count its entries", w.errandsDone)
}

// logRoster logs what a leader says of each outpost, if the roster has changed.
func (w *World) logRoster(m *Machine) {
	if all, err := m.Replica.Roster(); w.errands != nil && err == nil && m.Replica.Leader() == m.Slot {
		for o, member := range all.Members {
			heard := m.Replica.Outposts()[o]
			w.t.Logf("    %s: %v, heard %v ago with closing %x and %+v", member.Site.Name, member.Membership, heard.Age, heard.LastClosing, heard.Roster)
		}
	}
}

// noteOpened adds an account to those that were opened on the way, unless it is one of a newcomer's usual accounts.
func (w *World) noteOpened(id entry.Account) {
	if int(id.Home()) < w.Net.Founders() || id.Number() > accountsEach {
		w.opened = append(w.opened, id)
	}
}
