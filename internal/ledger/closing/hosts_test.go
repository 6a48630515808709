package closing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/storage/block"
)

// written is streams with their entries.
type written [][]entry.Entry

func (w written) Count(s entry.Outpost) entry.Number { return entry.Number(len(w[s])) }

func (written) Chain(entry.Outpost, entry.Number) ([16]byte, error) { return [16]byte{}, nil }

func (w written) Get(s entry.Outpost, n entry.Number) (entry.Entry, bool, error) {
	if n == 0 || n > w.Count(s) {
		return entry.Entry{}, false, nil
	}
	return w[s][n-1], true, nil
}

func (w written) Whole(s entry.Outpost, n entry.Number) (entry.Number, entry.Entry, error) {
	last, _, err := w.Get(s, n)
	return n, last, err
}

func (w written) Read(s entry.Outpost, first entry.Number) ([]entry.Entry, error) {
	return w[s][min(first-1, w.Count(s)):], nil
}

func (w written) PackedBlock(s entry.Outpost, k uint64, space entry.Packed) (entry.Packed, error) {
	return space[:0].Append(s, w[s][min(int(k)*block.Size, len(w[s])):]), nil
}

// disaster is a network in which each outpost had its own lead, and all but the first are lost.
type disaster struct {
	kept, tails written
	// dated is by stream: a time that its clock is known to have reached.
	dated []entry.Time
	// lost sums the credits that are neither kept nor in a tail.
	lost map[entry.Account]entry.Amount
	// late has the tails that a closing has left to be made again once their outposts serve.
	late []entry.Entry
	// vacant has the outposts whose joins are lost.
	vacant entry.Outposts
}

// newDisaster has the outposts pay the survivor's accounts, which spend each credit once it is earlier by stamp and by date.
func newDisaster(random *rand.Rand) *disaster {
	const outposts, second = 5, entry.Time(time.Second)
	d := &disaster{make(written, outposts), make(written, outposts), make([]entry.Time, outposts), map[entry.Account]entry.Amount{}, nil, 0}
	var credits []entry.Entry
	for s := entry.Outpost(1); s < outposts; s++ {
		rich, lead, date := entry.NewAccount(s, 1), entry.Time(random.IntN(40))*second, second
		all := []entry.Entry{{Kind: entry.Open, Stamp: entry.Stamp(date), AcceptedAt: date, To: rich, Amount: 1000}}
		for range 6 {
			date += entry.Time(1+random.IntN(8)) * second
			all = append(all, entry.Entry{Stamp: entry.Stamp(date + lead), AcceptedAt: date, From: rich, To: entry.NewAccount(earth, 1+random.Uint32N(3)), Amount: 1 + entry.Amount(random.IntN(9))})
		}
		kept := 1 + random.IntN(5)
		end := kept + random.IntN(3)
		d.kept[s], d.tails[s], d.dated[s] = all[:kept:kept], all[kept:end], all[kept-random.IntN(2)].AcceptedAt
		for _, e := range all[end:] {
			d.lost[e.To] += e.Amount
		}
		credits = append(credits, all[1:]...)
	}
	lead := entry.Time(random.IntN(80)) * second
	for date := second; len(credits) > 0; date += second {
		stamp := entry.Stamp(date + lead)
		if i := slices.IndexFunc(credits, func(c entry.Entry) bool { return c.Stamp < stamp && c.AcceptedAt <= date }); i >= 0 {
			d.kept[earth] = append(d.kept[earth], entry.Entry{Stamp: stamp, AcceptedAt: date, From: credits[i].To, To: entry.NewAccount(earth, 9), Amount: credits[i].Amount})
			credits = slices.Delete(credits, i, i+1)
		}
	}
	return d
}

// newTradingDisaster has every outpost spend its credits, so that debits lie in tails too, and one credit can fund the next.
func newTradingDisaster(random *rand.Rand) *disaster {
	const outposts, second = 5, entry.Time(time.Second)
	d := &disaster{make(written, outposts), make(written, outposts), make([]entry.Time, outposts), map[entry.Account]entry.Amount{}, nil, 0}
	all, leads := make(written, outposts), make([]entry.Time, outposts)
	for s := range entry.Outpost(outposts) {
		leads[s] = entry.Time(random.IntN(20)) * second
		all[s] = []entry.Entry{{Kind: entry.Open, Stamp: entry.Stamp(second), AcceptedAt: second, To: entry.NewAccount(s, 9), Amount: 1000}}
	}
	const promise = entry.Stamp(45 * second) // those that make it stamp a nanosecond apart
	var unspent []entry.Entry
	for date := 2 * second; date < 50*second; date += second {
		s := entry.Outpost(random.IntN(outposts))
		to := entry.NewAccount((s+1+entry.Outpost(random.IntN(outposts-1)))%outposts, 1+random.Uint32N(2))
		e := entry.Entry{Stamp: entry.Stamp(date + leads[s]), AcceptedAt: date, From: entry.NewAccount(s, 9), To: to, Amount: 1 + entry.Amount(random.IntN(9))}
		if e.Stamp = max(e.Stamp, all[s][len(all[s])-1].Stamp+1); random.IntN(12) == 0 {
			e.Stamp = max(e.Stamp, promise)
		}
		if i := slices.IndexFunc(unspent, func(c entry.Entry) bool { return c.To.Home() == s && c.Stamp+order.RoomForCovers <= e.Stamp }); i >= 0 {
			e.From, e.Amount = unspent[i].To, unspent[i].Amount
			unspent = slices.Delete(unspent, i, i+1)
		}
		all[s], unspent = append(all[s], e), append(unspent, e)
	}
	d.kept[earth] = all[earth]
	for s := 1; s < outposts; s++ {
		kept := 1 + random.IntN(len(all[s]))
		end := min(kept+random.IntN(6), len(all[s]))
		d.kept[s], d.tails[s], d.dated[s] = all[s][:kept:kept], all[s][kept:end], all[s][min(kept-random.IntN(2), len(all[s])-1)].AcceptedAt
		for _, e := range all[s][end:] {
			d.lost[e.To] += e.Amount
		}
	}
	return d
}

// close runs one closing for the outposts that wait, and gives those that still do.
func (d *disaster) close(t *testing.T, waiting []entry.Outpost) (still []entry.Outpost) {
	before, c := slices.Clone(d.kept), &Closing{Shown: history.Endless}
	l := &Leader{Home: waiting[0], Streams: before, Random: func() uint64 { return 2 }}
	l.Rehearse = func(r history.Rehearsal) ([]history.Shortfall, error) {
		return r.Play(before, history.Point{Counts: make([]entry.Number, len(before))}, func(func(entry.Account, entry.Amount) bool) {})
	}
	l.TailAfter = func(*Closing) ([]entry.Entry, error) { return d.tails[l.Home], nil }
	for s := range entry.Outpost(len(before)) {
		l.Peers, c.Needs = append(l.Peers, &Peer{Answer: Answer{Final: make([]entry.Number, len(before))}}), append(c.Needs, Prefix{Count: before.Count(s)})
		if l.HeldAtPromise = append(l.HeldAtPromise, before.Count(s)); slices.Contains(waiting, s) {
			l.Peers[s].State, l.Peers[s].Roster.Vacant = State{Life: 1, Recovering: true}, d.vacant
			for _, e := range d.tails[s] {
				if !e.From.None() && e.From != before[s][0].To {
					l.Peers[s].Tail.Advised = e.Stamp - 1
				}
			}
			c.Cuts = append(c.Cuts, Cut{Stream: s, Count: before.Count(s), Opens: 1, Remade: d.tails.Count(s), Dated: d.dated[s]})
		}
	}
	if move, wait, err := l.cover(c); move != nil || wait.Reason != 0 || err != nil {
		t.Fatal(move, wait, err)
	}
	for _, cut := range c.Cuts {
		if l.Home = cut.Stream; cut.Vacant() {
			still = append(still, cut.Stream)
			continue
		}
		move, wait, err := l.learn(c)
		if move == nil {
			t.Fatal(wait, err)
		}
		d.kept[l.Home] = append(d.kept[l.Home], cut.Opening(d.tails[l.Home][:move.Tail], move.Covers)...)
		if !cut.InPlace {
			d.late, d.tails[l.Home] = append(d.late, d.tails[l.Home]...), nil
		}
	}
	return still
}

// lateCovers gives the covers that the late tails would need if each were made again before it heard of the others.
func (d *disaster) lateCovers() (covers []entry.Entry) {
	balances := map[entry.Account]entry.Amount{}
	for _, e := range slices.Concat(d.kept...) {
		balances[e.To] += e.Amount
		balances[e.From] -= e.Amount
	}
	for _, e := range d.late {
		if balances[e.From] -= e.Amount; balances[e.From] < 0 {
			covers, balances[e.From] = append(covers, entry.Entry{Kind: entry.Cover, To: e.From, Amount: -balances[e.From]}), 0
		}
	}
	return covers
}

func TestCoversAreInTimeWhateverTheLeadsAndTails(t *testing.T) {
	longtest.Slow(t)
	t.Run("the survivor spends", func(t *testing.T) { checkCovers(t, 0, 1000, newDisaster) })
	t.Run("tails spend too", func(t *testing.T) { checkCovers(t, 0, 4000, newTradingDisaster) })
	t.Run("a host has no room for a tail's cover", func(t *testing.T) { checkCovers(t, 20_400, 20_401, newTradingDisaster) })
	t.Run("a cover moves a tail's credit past a debit", func(t *testing.T) { checkCovers(t, 22_804, 22_805, newTradingDisaster) })
}

func checkCovers(t *testing.T, first, end uint64, draw func(*rand.Rand) *disaster) {
	var most int
	for seed := first; seed < end; seed++ {
		d, closings := draw(rand.New(rand.NewPCG(seed, 0))), 0
		for waiting := []entry.Outpost{1, 2, 3, 4}; waiting != nil; closings++ {
			if waiting = d.close(t, waiting); closings == 4 {
				t.Fatalf("seed %d: a closing opens nobody", seed)
			}
		}
		most = max(most, closings)
		all := slices.Concat(d.kept...)
		for _, e := range slices.Concat(all, d.lateCovers()) {
			if e.Kind == entry.Cover {
				if d.lost[e.To] -= e.Amount; d.lost[e.To] < 0 {
					t.Fatalf("seed %d: %+v covers more than was lost", seed, e)
				}
			}
		}
		for _, e := range slices.Concat(d.tails...) {
			if !slices.ContainsFunc(all, func(made entry.Entry) bool { made.Stamp = e.Stamp; return made == e }) {
				t.Fatalf("seed %d: %+v is not made again with its date", seed, e)
			}
		}
		for by, key := range map[string]func(entry.Entry) int64{
			"stamp": func(e entry.Entry) int64 { return int64(e.Stamp) },
			"date":  func(e entry.Entry) int64 { return int64(e.AcceptedAt) },
		} {
			slices.SortStableFunc(all, func(a, b entry.Entry) int { return cmp.Or(cmp.Compare(key(a), key(b)), cmp.Compare(a.Stamp, b.Stamp)) })
			balances := map[entry.Account]entry.Amount{}
			for _, e := range all {
				balances[e.To] += e.Amount
				if balances[e.From] -= e.Amount; !e.From.None() && balances[e.From] < 0 {
					t.Fatalf("seed %d: by %s, %+v overdraws", seed, by, e)
				}
			}
		}
	}
	if most < 3 && end-first > 1 {
		t.Error("no run had several hosts waiting")
	}
}

// Its empty stream has the most room, but an entry there would lie before the outpost's next join.
func TestAStreamWhoseJoinIsLostOpensWithNoCoverAndNoTail(t *testing.T) {
	for seed := range uint64(200) {
		d := newDisaster(rand.New(rand.NewPCG(seed, 0)))
		newcomer, tail := entry.Outpost(len(d.kept)), []entry.Entry{{Kind: entry.Open, Stamp: 5, AcceptedAt: 5}}
		tail[0].To = entry.NewAccount(newcomer, 1)
		d.kept, d.tails, d.dated, d.vacant = append(d.kept, nil), append(d.tails, tail[:seed%2]), append(d.dated, 4), 1<<newcomer
		for waiting, closings := []entry.Outpost{1, 2, 3, 4, newcomer}, 0; waiting != nil; closings++ {
			if waiting = d.close(t, waiting); len(d.kept[newcomer]) > 0 || closings == 4 {
				t.Fatalf("seed %d: after %d closings, %v wait and the stream has %+v", seed, closings+1, waiting, d.kept[newcomer])
			}
		}
	}
}
