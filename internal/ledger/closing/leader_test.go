package closing

import (
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
)

const (
	earth entry.Outpost = iota
	mars
	ceres
)

const marsLife entry.Incarnation = 77

// counts is Streams in which entry n has the stamp 10n, and the chain that starts with n.
type counts []entry.Number

func (c counts) Count(s entry.Outpost) entry.Number { return c[s] }

func (c counts) Chain(_ entry.Outpost, n entry.Number) ([16]byte, error) {
	return [16]byte{byte(n)}, nil
}

func (c counts) Get(s entry.Outpost, n entry.Number) (entry.Entry, bool, error) {
	return entry.Entry{Stamp: entry.Stamp(10 * n)}, 0 < n && n <= c[s], nil
}

func (c counts) Whole(s entry.Outpost, n entry.Number) (entry.Number, entry.Entry, error) {
	last, _, err := c.Get(s, n)
	return n, last, err
}

// short is a rehearsal with that result.
func short(list ...history.Shortfall) func(history.Rehearsal) ([]history.Shortfall, error) {
	return func(history.Rehearsal) ([]history.Shortfall, error) { return slices.Clone(list), nil }
}

func marsCall(round uint64) Call {
	return Call{Ballot{Round: round, Life: marsLife, Closer: mars}, []entry.Incarnation{mars: marsLife, ceres: 0}}
}

func marsClosing(id uint64) Closing {
	return Closing{ID: id, Cuts: []Cut{{Stream: mars, Count: 5, Opens: marsLife}}, Needs: slices.Repeat([]Prefix{{5, [16]byte{5}}}, 3)}
}

// atRest is a leader in a network where all hold five entries of each stream, and Mars has just been restored.
func atRest(home entry.Outpost) *Leader {
	l := &Leader{
		Home: home, Streams: counts{5, 5, 5}, Random: func() uint64 { return 1000 },
		Rehearse: short(),
	}
	for range 3 {
		p := &Peer{}
		for s := range entry.Outpost(3) {
			p.Prefixes = append(p.Prefixes, Evidence{s, 5, []byte{5}})
			p.Holds = append(p.Holds, []entry.Range{{First: 1, Last: 5}})
		}
		l.Peers = append(l.Peers, p)
	}
	l.Peers[mars].State = State{Life: marsLife, Recovering: true}
	return l
}

// promised is atRest once all have promised Mars's second ballot, with three entries of each stream final.
func promised(home entry.Outpost) *Leader {
	l := atRest(home)
	for _, p := range l.Peers {
		p.Promised, p.AtPromise = marsCall(2), entry.Watermark{Count: 5, Time: 55}
		p.Final, p.FinalStamp = []entry.Number{3, 3, 3}, 30
		p.Settled, p.Frontier, p.Spendable, p.Stamping, p.Clocks = p.Final, 35, 30, 60, make([]entry.Time, 3)
		p.Revoked = make([]token.Tally, 3)
		p.Heard = slices.Repeat([]entry.Watermark{{Count: 5, Time: 50}}, 3)
		p.Relied = slices.Clone(p.Heard)
	}
	return l
}

func accepts(l *Leader, round uint64, outposts ...entry.Outpost) {
	for _, o := range outposts {
		l.Peers[o].Accepted = &Proposal{marsCall(round).Ballot, marsClosing(9)}
	}
}

func waitFor(reason Reason, outposts ...entry.Outpost) Wait {
	return Wait{Reason: reason, Outposts: outposts}
}

func TestTheLeadersNextMove(t *testing.T) {
	first, second, decided := marsCall(1), marsCall(2), marsClosing(9)
	proposal := &Proposal{second.Ballot, decided}
	for _, test := range []struct {
		name   string
		leader *Leader
		given  func(l *Leader)
		move   *Move
		wait   Wait
	}{
		{"a survivor does nothing until there is a ballot", atRest(earth), func(*Leader) {}, nil, Wait{}},
		{"a restored outpost opens one", atRest(mars), func(*Leader) {}, &Move{Promise: &first}, Wait{}},
		{"not before it has heard from all", atRest(mars), func(l *Leader) { l.Peers[ceres] = nil }, nil, waitFor(Unheard, ceres)},
		{"nor before all are upgraded", atRest(mars), func(l *Leader) { l.Peers[earth].Outdated = true }, nil, waitFor(Outdated, earth)},
		{"it outbids its predecessor, and names others that wait", atRest(mars), func(l *Leader) {
			l.Peers[earth].Promised = Call{Ballot{Round: 4, Life: 99, Closer: mars}, []entry.Incarnation{0, 99, 0}}
			l.Peers[ceres].State = State{Life: 8, Recovering: true}
		}, &Move{Promise: &Call{Ballot{Round: 5, Life: marsLife, Closer: mars}, []entry.Incarnation{0, marsLife, 8}}}, Wait{}},
		{"it raises its rank above a predecessor's", atRest(mars), func(l *Leader) {
			l.Rank, l.Peers[earth].Ranks = 3, []uint64{0, 50, 0}
		}, &Move{Rank: 1051}, Wait{}},
		{"a survivor promises the highest ballot", atRest(earth), func(l *Leader) {
			l.Peers[mars].Promised, l.Peers[ceres].Promised = first, second
		}, &Move{Promise: &second}, Wait{}},
		{"but none of an earlier closing", atRest(earth), func(l *Leader) {
			l.Closings, l.Peers[earth].LastClosing, l.Peers[mars].Promised = Closings{decided}, decided.ID, first
		}, nil, Wait{}},
		{"a halted outpost makes no move", atRest(earth), func(l *Leader) {
			l.Peers[earth].Halted, l.Peers[mars].Promised = true, first
		}, nil, Wait{}},

		{"an old copy halts at a ballot that names another life", atRest(mars), func(l *Leader) {
			l.Peers[mars].State, l.Peers[earth].Promised = State{}, first
		}, &Move{Superseded: true}, Wait{}},
		{"or at a closing that it never accepted", atRest(earth), func(l *Leader) {
			l.Peers[ceres].Closings, l.Peers[ceres].LastClosing = 1, decided.ID
		}, &Move{Missed: 1}, Wait{}},
		{"one that has accepted waits to be taught", promised(earth), func(l *Leader) {
			accepts(l, 2, earth, mars)
			l.Peers[ceres].Answer = Answer{Closings: 1, LastClosing: decided.ID}
		}, nil, waitFor(Unaccepted, ceres)},

		{"the closer waits for every promise", promised(mars), func(l *Leader) { l.Peers[ceres].Promised = first }, nil, waitFor(Unanswered, ceres)},
		{"and for a halted outpost's restore", promised(mars), func(l *Leader) { l.Peers[ceres].Halted = true }, nil, waitFor(Halted, ceres)},
		{"and for its next entry, though that lies behind a gap", promised(mars), func(l *Leader) {
			l.Peers[ceres].Holds[mars] = []entry.Range{{First: 1, Last: 3}, {First: 6, Last: 6}}
		}, nil, waitFor(Gathering, mars)},
		{"and for every credit that it can have spent", promised(mars), func(l *Leader) { l.Peers[earth].AtPromise.Count = 6 }, nil, waitFor(Gathering, earth)},
		{"it cuts nothing that is final", promised(mars), func(l *Leader) {
			l.Peers[ceres].Final[mars], l.Peers[ceres].Holds[mars] = 6, nil
		}, nil, waitFor(Disputed, ceres)},

		{"it waits for entries that its tail may lead up to", promised(mars), func(l *Leader) {
			l.Peers[mars].Tail, l.Peers[earth].Holds[mars] = Tail{Last: 7, Leads: 7}, []entry.Range{{First: 8, Last: 9}}
		}, nil, waitFor(Gathering, mars)},
		{"it bids again before it covers for an entry that came after its bid", promised(mars), func(l *Leader) {
			l.Rehearse, l.HeldAtPromise = short(history.Shortfall{Account: entry.NewAccount(mars, 1), Amount: 1, By: 49}), []entry.Number{5, 4, 5}
		}, &Move{Promise: new(marsCall(3))}, Wait{}},
		{"it outbids a closer that has overlooked its tail", promised(mars), func(l *Leader) {
			for _, p := range l.Peers {
				p.Promised.Closer = earth
			}
			l.Peers[earth].Accepted, l.Peers[mars].Tail.Last = &Proposal{l.Peers[earth].Promised.Ballot, decided}, 6
		}, &Move{Promise: new(marsCall(3))}, Wait{}},
		{"it stops if a cover has no room", promised(mars), func(l *Leader) {
			l.Rehearse = short(history.Shortfall{Account: entry.NewAccount(earth, 1), Amount: 1, By: 50})
		}, nil, waitFor(Unfunded, earth)},

		{"a survivor accepts a cut that it holds", promised(earth), func(l *Leader) { accepts(l, 2, mars) }, &Move{Accept: proposal}, Wait{}},
		{"though it lacks some of another survivor's stream", promised(earth), func(l *Leader) {
			accepts(l, 2, mars)
			l.Streams = counts{5, 5, 1}
		}, &Move{Accept: proposal}, Wait{}},
		{"but not before it holds it", promised(earth), func(l *Leader) {
			accepts(l, 2, mars)
			l.Streams = counts{5, 4, 5}
		}, nil, waitFor(Gathering, mars)},
		{"nor if its own entries differ", promised(earth), func(l *Leader) {
			accepts(l, 2, mars)
			l.Peers[mars].Accepted.Needs[mars].Chain[1] = 1
		}, nil, Wait{Reason: Contradicted, Outposts: []entry.Outpost{mars}, Stream: mars}},
		{"a majority decides nothing", promised(earth), func(l *Leader) { accepts(l, 2, earth, mars) }, nil, waitFor(Unaccepted, ceres)},
		{"a closing is learned from any peer", atRest(mars), func(l *Leader) {
			l.Peers[earth].Answer = Answer{Closings: 2, LastClosing: 11, Teaches: Closings{decided, marsClosing(11)}}
		}, &Move{Learn: &decided}, Wait{}},
		{"all outposts decide it", promised(earth), func(l *Leader) { accepts(l, 2, earth, mars, ceres) }, &Move{Learn: &decided}, Wait{}},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.given(test.leader)
			move, wait, err := test.leader.Next()
			if err != nil || !reflect.DeepEqual(move, test.move) || !reflect.DeepEqual(wait, test.wait) {
				t.Fatalf("got %+v, %+v, %v; want %+v, %+v", move, wait, err, test.move, test.wait)
			}
			if move != nil && !test.leader.self().Allows(move, test.leader.Closings) {
				t.Fatal("its own state doesn't allow the move")
			}
		})
	}
}

func propose(t *testing.T, l *Leader) Closing {
	t.Helper()
	move, wait, err := l.Next()
	if err != nil || move == nil || move.Accept == nil {
		t.Fatalf("no proposal: %+v, %+v, %v", move, wait, err)
	}
	return move.Accept.Closing
}

func TestWhereTheCloserCuts(t *testing.T) {
	for name, test := range map[string]struct {
		given         func(l *Leader)
		count, issued entry.Number
		floor         entry.Stamp
	}{
		"after all that is held, above the lowest survivor's watermark": {func(l *Leader) { l.Peers[earth].AtPromise.Time = 900 }, 5, 5, 55},
		"before a gap, above a promise that only one has heard": {func(l *Leader) {
			l.Peers[ceres].Holds[mars] = []entry.Range{{First: 1, Last: 5}, {First: 7, Last: 8}}
			l.Peers[ceres].Heard[mars] = entry.Watermark{Count: 8, Time: 7000}
		}, 5, 8, 7000},
		"not above promises that only survivors made": {func(l *Leader) {
			l.Peers[earth].AtPromise.Time, l.Peers[ceres].AtPromise.Time = 9000, 8000
			for _, p := range l.Peers {
				p.Stamping = 55
			}
		}, 5, 5, 55},
		"before an entry that breaks a watermark":  {func(l *Leader) { l.Peers[ceres].Relied[mars] = entry.Watermark{Count: 4, Time: 50} }, 4, 5, 55},
		"before an entry that a history passed by": {func(l *Leader) { l.Peers[ceres].FinalStamp = 60 }, 3, 5, 60},
	} {
		t.Run(name, func(t *testing.T) {
			l := promised(mars)
			test.given(l)
			c, want := propose(t, l), []Cut{{Stream: mars, Count: test.count, Opens: marsLife, Floor: test.floor, Issued: test.issued, Keyless: 1}}
			if !reflect.DeepEqual(c.Cuts, want) || c.Shown != 55 || c.Needs[mars] != (Prefix{test.count, [16]byte{byte(test.count)}}) {
				t.Fatalf("it proposes %+v; want the cuts %+v", c, want)
			}
		})
	}
}

// allLost gives the closer of a restore of every outpost, whose clocks are at 33.
func allLost() *Leader {
	l := promised(mars)
	l.Streams = counts{earth: 3, mars: 5, ceres: 3}
	for _, p := range l.Peers {
		p.Recovering, p.Stamping = true, 33
		p.Heard[earth], p.Heard[ceres] = entry.Watermark{Count: 3, Time: 32}, entry.Watermark{Count: 3, Time: 32}
	}
	return l
}

func TestWithNoSurvivorAPromiseBindsOnlyItsMaker(t *testing.T) {
	for name, test := range map[string]struct {
		given func(l *Leader)
		floor entry.Stamp // Earth's
	}{
		"Mars's last entries lie ahead of every clock":   {func(*Leader) {}, 33},
		"their time has come since the copies were made": {func(l *Leader) { l.Wall = 70 }, 50},
		"every outpost has promised":                     {func(l *Leader) { l.Peers[mars].Heard[earth].Time, l.Peers[mars].Heard[ceres].Time = 45, 60 }, 45},
		"nobody waited for the others":                   {func(l *Leader) { l.Peers[earth].Roster.Aside, l.Peers[ceres].Roster.Aside = true, true }, 50},
	} {
		t.Run(name, func(t *testing.T) {
			l := allLost()
			test.given(l)
			c, wait, err := l.choose()
			if c == nil || c.Shown != test.floor || c.Cuts[earth].Floor != test.floor || c.Cuts[mars].Floor != 50 {
				t.Fatalf("it chooses %+v, %+v, %v; want Earth's floor at %d", c, wait, err, test.floor)
			}
		})
	}
}

func TestAnEarlierProposalIsKeptOnlyIfItMayHaveBeenDecided(t *testing.T) {
	for name, test := range map[string]struct {
		accepted []entry.Outpost
		opens    entry.Incarnation
		kept     bool
	}{
		"all who remember accepted it":        {[]entry.Outpost{earth, ceres}, 99, true},
		"a survivor did not":                  {[]entry.Outpost{earth}, 99, false},
		"the life that it would open did not": {[]entry.Outpost{earth, ceres}, marsLife, false},
	} {
		t.Run(name, func(t *testing.T) {
			l := promised(mars)
			accepts(l, 1, test.accepted...)
			for _, o := range test.accepted {
				l.Peers[o].Accepted.Cuts[0].Opens = test.opens
			}
			if c := propose(t, l); (c.ID == 9) != test.kept {
				t.Fatalf("it proposes %+v", c)
			}
		})
	}
}

func TestAMoveFromAnOutdatedLeaderIsNotAllowed(t *testing.T) {
	first, second := marsCall(1), marsCall(2)
	proposal := &Proposal{second.Ballot, marsClosing(9)}
	state := State{Promised: second, Accepted: proposal}
	for name, move := range map[string]Move{
		"after other closings":            {LastClosing: 3, Learn: &proposal.Closing},
		"a lower promise":                 {Promise: &first},
		"the same promise":                {Promise: &second},
		"a lower ballot's proposal":       {Accept: &Proposal{first.Ballot, marsClosing(9)}},
		"a ballot's second proposal":      {Accept: &Proposal{second.Ballot, marsClosing(11)}},
		"a halt for the accepted closing": {Missed: 1},
	} {
		if state.Allows(&move, nil) {
			t.Errorf("%s is allowed", name)
		}
	}
}

// Earth and Mars are lost, and three of Ceres's accounts have spent lost credits. Each stream has room for two covers.
func TestEachRestoredOutpostMakesTheCoversThatTheCloserCounted(t *testing.T) {
	var missing []history.Shortfall
	for n := range uint32(3) {
		missing = append(missing, history.Shortfall{Account: entry.NewAccount(ceres, n+1), Amount: 9, By: 52})
	}
	at := func(home entry.Outpost) *Leader {
		l := promised(home)
		l.Peers[earth].Life, l.Peers[earth].Recovering, l.Rehearse = 8, true, short(missing...)
		l.Peers[ceres].Heard[mars].Count = 6 // so Mars is known to have lost something
		return l
	}
	sent := Answer{Teaches: Closings{propose(t, at(mars))}}
	heard := ReadAnswer(&wire.Reader{Rest: sent.Append(nil)}, 3)
	if !reflect.DeepEqual(heard, sent) {
		t.Fatalf("%+v arrives as %+v", sent, heard)
	}
	covered := map[entry.Account]bool{}
	for home, stamps := range [][]entry.Stamp{earth: {52}, mars: {51, 52}, ceres: nil} {
		move, wait, err := at(entry.Outpost(home)).learn(&heard.Teaches[0])
		if err != nil || move == nil || len(move.Covers) != len(stamps) {
			t.Fatalf("outpost %d gets %+v, %+v, %v", home, move, wait, err)
		}
		for i, e := range move.Covers {
			if covered[e.To] = true; e.Stamp != stamps[i] || e.Amount != 9 {
				t.Errorf("outpost %d makes %+v", home, e)
			}
		}
	}
	if len(covered) != len(missing) {
		t.Errorf("only %v are covered", covered)
	}
}
