package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
)

// TestRandomReads compares every read with the model, again and again, in storms that between them put money in every state.
func TestRandomReads(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	examineStorms(t, (*examination).queries)
}

func examineStorms(t *testing.T, compare func(*examination)) {
	storms := map[string]func(*testing.T, Variant, *examiner){
		"backlogs": func(t *testing.T, v Variant, e *examiner) { runLosses(t, v, (*Storm).backlogFaults, e.begin) },
		"arrivals": func(t *testing.T, v Variant, e *examiner) { runLosses(t, v, (*Storm).creditFaults, e.begin) },
		"covers": func(t *testing.T, v Variant, e *examiner) {
			loseEveryHolder(t, v, func(s *lossStorm) { e.begin(s.World) })
		},
		"leavers": func(t *testing.T, v Variant, e *examiner) {
			sim := loop.NewSim(v.Seed)
			RunStormOn(t, v, sim, growingNetwork(sim, v, 1), func(s *Storm, m *Machine) []Fault {
				if e.World == nil {
					e.begin(s.World)
					s.changeRoster(3000 * ms)
				}
				return s.repairs(m)
			})
		},
	}
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/300, 1); seed++ { // these runs are among the longest
		v := Variant{Seed: seed, Speed: network.DefaultSpeed, Shops: true, Dated: true}
		for name, storm := range storms {
			t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
				t.Parallel()
				e := &examiner{compare: compare, chance: rand.New(rand.NewPCG(v.Seed, 2)), seen: map[string]int{}, feeds: map[feedKey]*followedFeed{}}
				storm(t, v, e)
				if t.Log(e.seen); e.seen["examinations"] == 0 {
					t.Error("no replica was examined")
				}
			})
		}
	}
}

// examiner reads from random replicas throughout a run.
type examiner struct {
	*World
	compare func(*examination)
	chance  *rand.Rand
	// seen counts the rows that were compared, by the state of their money.
	seen  map[string]int
	feeds map[feedKey]*followedFeed
}

// mostExamined bounds the final entries that a model is built from, to keep a run cheap.
const mostExamined = 30_000

func (e *examiner) begin(w *World) {
	e.World = w
	e.Sim.After(100*ms, e.visit)
}

func (e *examiner) visit() {
	machines := e.Machines()
	m := machines[e.chance.IntN(len(machines))]
	m.Receive(0, func(r *replica.Replica) {
		process := m.process
		r.ReadAsync(func(l *ledger.Ledger, err error) {
			if err == nil && m.process == process && l.FinalPosition() <= mostExamined {
				_ = r.Check((&examination{examiner: e, at: m, l: l}).run()) // the replica deals with its disk
			}
		})
	})
	e.begin(e.World)
}

// examination is all reads of one ledger, with no command between them.
type examination struct {
	*examiner
	at    *Machine
	l     *ledger.Ledger
	model *readModel
}

// diskError ends an examination that has met an injected fault.
type diskError struct{ error }

// isAnswer reports whether an error is the ledger's own, and not its disk's.
func isAnswer(err error) bool {
	answers := []error{ledger.ErrNotFound, ledger.ErrNotFinal, ledger.ErrLateCredit, ledger.ErrBadCursor, ledger.ErrRestored}
	return slices.ContainsFunc(answers, func(answer error) bool { return errors.Is(err, answer) })
}

func (x *examination) must(err error) {
	x.Require(!isAnswer(err), "a read at %v gives %v", x.at, err)
	if err != nil {
		panic(diskError{err})
	}
}

func (x *examination) run() (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case diskError:
			err = failure.error
			x.seen["disk errors"]++
		default:
			panic(failure)
		}
	}()
	if x.buildModel(); len(x.model.rows) > 0 {
		x.compare(x)
	}
	return nil
}

// draw visits a few entries. Most are plain payments between a few accounts, so the others are drawn apart.
func (x *examination) draw(visit func(*ledger.Row)) {
	for _, among := range []*readModel{x.model, x.model.where(func(r *ledger.Row) bool { return r.Kind > entry.Open || !r.Extras.None() || unasked(&r.Entry) })} {
		for range min(len(among.rows), 3) {
			visit(among.rows[len(among.rows)-1-x.chance.IntN(1+x.chance.IntN(len(among.rows)))])
		}
	}
}

func (x *examination) queries() {
	x.draw(func(row *ledger.Row) {
		x.lookUp(row)
		x.account(row.From)
		x.account(row.To)
	})
	x.settlement()
	x.followFeeds()
	x.seen["examinations"]++
}

func (x *examination) buildModel() {
	s := x.l.Summary()
	m := &readModel{home: x.at.Home, now: x.l.Hooks().Reading(), final: s.Final.Counts}
	for stream := range entry.Outpost(len(m.final)) {
		var n entry.Number
		for n < x.l.Count(stream) {
			rows, err := x.l.Run(stream, n+1)
			x.must(err)
			for i := range rows {
				m.rows, n = append(m.rows, &rows[i]), n+1
			}
		}
		m.unbroken = append(m.unbroken, n)
		x.must(s.View.ScanEarly(stream, entry.Range{First: 1, Last: math.MaxInt64}, func(first entry.Number, piece []entry.Entry) bool {
			for i, e := range piece {
				n := first + entry.Number(i)
				e.Memo = strings.Clone(e.Memo)
				m.rows = append(m.rows, &ledger.Row{Entry: e, Outpost: stream, Number: n, Incarnation: s.Closings.Incarnation(stream, n)})
			}
			return true
		}))
	}
	slices.SortFunc(m.rows, byStamp)
	for _, r := range m.rows {
		if r.Outpost == m.home && r.Kind == entry.Release {
			m.reach = r.Extras.Reach()
		}
	}
	m.leaving, x.model = s.Roster.Leaving.Has(m.home), m
}

// period draws one whose bounds are at entries, and gives the entries before it and those within it.
func (x *examination) period(of *readModel) (p ledger.Period, before, within *readModel) {
	return x.periodAmong(x.model.rows, of)
}

func (x *examination) periodAmong(rows []*ledger.Row, of *readModel) (p ledger.Period, before, within *readModel) {
	return x.periodBetween([]*ledger.Row{rows[x.chance.IntN(len(rows))], rows[x.chance.IntN(len(rows))]}, of)
}

func (x *examination) periodBetween(pair []*ledger.Row, of *readModel) (p ledger.Period, before, within *readModel) {
	order, bound := byStamp, func(r *ledger.Row) ledger.Bound { return ledger.Bound{Stamp: r.Stamp} }
	if x.chance.IntN(2) == 0 {
		order, bound = byAcceptance, func(r *ledger.Row) ledger.Bound { return ledger.Bound{Accepted: r.AcceptedAt} }
	}
	slices.SortFunc(pair, order)
	if p.Since = bound(pair[0]); x.chance.IntN(2) == 0 {
		p.Until = bound(pair[1])
	}
	precedes := func(r *ledger.Row, b ledger.Bound) bool { return r.Stamp < b.Stamp || r.AcceptedAt < b.Accepted }
	within = of.where(func(r *ledger.Row) bool {
		return !precedes(r, p.Since) && (p.Until == ledger.Bound{} || precedes(r, p.Until))
	})
	slices.SortFunc(within.rows, order)
	return p, of.where(func(r *ledger.Row) bool { return precedes(r, p.Since) }), within
}

// pages reads to the end of a list, in pages of a random size.
func (x *examination) pages(cursor []byte, read func(cursor []byte, limit int) (ledger.Page, error)) (all ledger.Page) {
	for first := true; first || len(cursor) > 0; first = false {
		page, err := read(cursor, 1+x.chance.IntN(400))
		if x.must(err); first {
			all.Ends = page.Ends
		}
		all.Rows, all.Balances, cursor = append(all.Rows, page.Rows...), append(all.Balances, page.Balances...), page.Next
	}
	return all
}

// same requires that a read has given the model's entries, in their order and in their states.
func (x *examination) same(read string, got []ledger.Row, want []*ledger.Row) {
	for i, r := range want {
		if i == len(got) || got[i].ID() != r.ID() || got[i].Entry != r.Entry {
			x.Require(false, "%s at %v has %+v in place of %+v", read, x.at, got[i:min(i+1, len(got))], *r)
		}
		x.state(read, &got[i])
	}
	x.Require(len(got) == len(want), "%s at %v also has %+v", read, x.at, got[len(want):])
}

// wantedState is a row's state in the model. Whether a credit has cleared ahead, a look-up must say too.
func (x *examination) wantedState(r *ledger.Row) ledger.State {
	m, want := x.model, ledger.StateIncoming
	switch paysHere := r.Kind < entry.Hold && !r.To.None() && r.To.Home() == m.home; {
	case m.isFinal(r):
		want = ledger.StateFinal
	case m.unreleased(r):
	case r.Outpost == m.home && paysHere:
		want = ledger.StateSpendable
	case r.Outpost == m.home:
		want = ledger.StateAccepted
	case paysHere:
		found, err := x.l.PaymentByID(r.ID())
		if x.must(err); found.Row.State == ledger.StateSpendable {
			want = ledger.StateSpendable
		}
	}
	return want
}

// state requires that a row's state fits the model.
func (x *examination) state(read string, r *ledger.Row) {
	m, want := x.model, x.wantedState(r)
	if r.State != want || r.Unreleased != m.unreleased(r) {
		x.Require(false, "%s at %v has %+v, which should be %v, with unreleased %t", read, x.at, *r, want, m.unreleased(r))
	}
	x.seen[m.stateOf(r)]++
}
