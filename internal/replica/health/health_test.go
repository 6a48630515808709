package health

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/wire"
)

const ms, us = time.Millisecond, time.Microsecond

// look shows a judge of three replicas their figures for d, and gives the time at which the first was first found slow, or 0.
func look(d time.Duration, figures func(at time.Duration, slot int) *Figures) time.Duration {
	j := NewJudge(3)
	for at := Round; at <= d; at += Round {
		if j.Look([]*Figures{figures(at, 0), figures(at, 1), figures(at, 2)})[0].Slow {
			return at
		}
	}
	return 0
}

func TestWhoIsSlow(t *testing.T) {
	waiting := func(wait time.Duration, cpu CPU) *Figures { return &Figures{Waits: Waits{Applying: wait}, CPU: cpu} }
	during := func(at, from, length time.Duration) time.Duration {
		if at >= from && at < from+length {
			return 200 * ms
		}
		return ms
	}
	beside := func(first, others *Figures) func(time.Duration, int) *Figures {
		return func(_ time.Duration, slot int) *Figures { return []*Figures{first, others, others}[slot] }
	}
	for name, c := range map[string]struct {
		figures func(at time.Duration, slot int) *Figures
		want    time.Duration
	}{
		"far slower":                              {beside(waiting(50*ms, CPU{}), waiting(8*ms, CPU{})), 2500 * ms},
		"slower by less than the margin":          {beside(waiting(9*ms, CPU{}), waiting(0, CPU{})), 0},
		"beside peers of an older release":        {beside(waiting(time.Second, CPU{}), nil), 0},
		"overloaded":                              {beside(waiting(80*ms, CPU{100, 85, ms / 4}), waiting(ms, CPU{30, 90, ms / 20})), 0},
		"overloaded on cores that all share":      {beside(waiting(80*ms, CPU{100, 30, 2 * ms}), waiting(ms, CPU{50, 10, ms})), 0},
		"there, beside idle followers":            {beside(waiting(107*ms, CPU{100, 40, 1605 * us}), waiting(13*ms, CPU{25, 15, 269 * us})), 0},
		"there, with few threads":                 {beside(waiting(107*ms, CPU{70, 20, 2 * ms}), waiting(13*ms, CPU{25, 10, ms})), 0},
		"at an ordinary load on two cores":        {beside(waiting(50*ms, CPU{68, 85, ms / 10}), waiting(8*ms, CPU{30, 90, ms / 20})), 2500 * ms},
		"starved by other programs":               {beside(waiting(80*ms, CPU{100, 25, 2 * ms}), waiting(ms, CPU{30, 90, ms / 20})), 2500 * ms},
		"far away, beside peers with noisy disks": {beside(&Figures{Waits: Waits{RoundTrip: 52 * ms}}, &Figures{Waits: Waits{LogWrites: 15 * ms, RoundTrip: 3 * ms}}), 2500 * ms},
		"far away, beside peers with worse disks": {beside(&Figures{Waits: Waits{RoundTrip: 52 * ms}}, &Figures{Waits: Waits{LogWrites: 60 * ms, RoundTrip: 3 * ms}}), 0},
		"a stall every three seconds": {func(at time.Duration, slot int) *Figures {
			return waiting(during(at%(3*time.Second), time.Duration(slot)*time.Hour, span), CPU{})
		}, 6500 * ms},
		"a long stall every three seconds": {func(at time.Duration, slot int) *Figures {
			return waiting(3*during(at%(3*time.Second), time.Duration(slot)*time.Hour, span), CPU{})
		}, 3300 * ms},
		"one long stall": {func(at time.Duration, slot int) *Figures {
			return waiting(3*during(at, time.Duration(slot)*time.Hour, span+2*Round), CPU{})
		}, 0},
		"two stalls in a row": {func(at time.Duration, slot int) *Figures {
			return waiting(during(at, time.Duration(slot)*time.Hour, 2*span), CPU{})
		}, 0},
		"all take turns to stall": {func(at time.Duration, slot int) *Figures {
			return waiting(max(during(at%(9*time.Second), time.Duration(slot)*3*time.Second, 3*time.Second), during(at, 0, 6*time.Second)), CPU{})
		}, 0},
		"just after the others have caught up": {func(at time.Duration, slot int) *Figures {
			return waiting([]time.Duration{50 * ms, during(at, 0, 2*time.Second)}[min(slot, 1)], CPU{})
		}, 4400 * ms},
	} {
		if got := look(time.Minute, c.figures); got != c.want {
			t.Errorf("%s: found slow at %v, want %v", name, got, c.want)
		}
	}
}

func TestWhoIsDeaf(t *testing.T) {
	// The first replica hears nothing. Its peers hear the link for ten seconds, and then it goes dark.
	deafFor := func(looks func(round uint64) uint64) (d time.Duration) {
		j := NewJudge(3)
		for round := range uint64(time.Hour / Round) {
			peer := &Figures{Links: Links{Looks: round, Heard: []uint64{min(round, 100)}}}
			if j.Look([]*Figures{{Links: Links{Looks: looks(round), Heard: []uint64{0}}}, peer, peer})[0].Sick() {
				d += Round
			}
		}
		return d
	}
	if d := deafFor(func(round uint64) uint64 { return round }); d < 30*time.Second || d > 40*time.Second {
		t.Errorf("it was deaf for %v", d)
	}
	if d := deafFor(func(uint64) uint64 { return 1 }); d != 0 {
		t.Errorf("one that was too busy to look was deaf for %v", d)
	}
}

// deadEnd never gets to the tasks that it is given.
type deadEnd struct{}

func (deadEnd) Post(func()) {}

func TestWhenALoopIsStuck(t *testing.T) {
	for name, c := range map[string]struct {
		cpu     CPU
		applies bool
		want    time.Duration
	}{
		"on an idle machine":           {want: time.Second},
		"at overload":                  {cpu: CPU{Wanted: 100}, want: 5 * time.Second},
		"on a crowded machine":         {cpu: CPU{Wanted: 70, Queued: 2 * ms}, want: 5 * time.Second},
		"working through a long queue": {applies: true, want: time.Minute},
	} {
		sim := loop.NewSim(1)
		m := NewMonitor(sim.NewProcess())
		m.Watch("apply", deadEnd{}, Applies)
		m.Observe(Links{}, c.cpu, 0)
		for m.Blocking() == "" && sim.Now() < time.Minute {
			if sim.Run(Round); c.applies {
				m.Applied()
			}
		}
		if (sim.Now() - c.want).Abs() > 3*Round {
			t.Errorf("%s: stuck after %v, want %v", name, sim.Now(), c.want)
		}
		if wait := m.Figures().Waits[Applying]; c.applies && (wait == 0 || wait > Round) {
			t.Errorf("%s: applying takes %v, with a command in each round", name, wait)
		}
	}
}

func TestOnlyTheMachineThatLosesPacketsWaitsForThem(t *testing.T) {
	// paths[a][b] is a's path to b. Machine 0 loses one in twenty of the packets that it sends, and its paths are idle.
	var paths [3][3]Path
	var now time.Duration
	for round := uint64(1); round <= 200; round++ {
		for a := range paths {
			for b := range paths {
				if now += ms; a == b {
					continue
				}
				paths[a][b].Count(Packets{round, []uint64{round / 20, 0, 0}[a]})
				paths[b][a].Hear(now+ms, paths[a][b].Timing(now))
			}
		}
	}
	for a, loss := range []time.Duration{50 * ms, 0, 0} {
		var f Figures
		if f.AddPaths(now, []*Path{&paths[a][(a+1)%3], &paths[a][(a+2)%3]}); f.Waits != (Waits{RoundTrip: 2 * ms, Loss: loss}) {
			t.Errorf("machine %d waits %v", a, f.Waits)
		}
	}
}

func TestOnlyALastingBacklogInTheNetworkIsAWait(t *testing.T) {
	for name, c := range map[string]struct {
		backlog func(round uint64) Backlog
		want    time.Duration
	}{
		"a full uplink":         {func(uint64) Backlog { return Backlog{Wait: 80 * ms} }, 80 * ms},
		"bursts":                {func(round uint64) Backlog { return Backlog{Wait: time.Duration(round%2) * 80 * ms} }, 0},
		"peers that don't read": {func(round uint64) Backlog { return Backlog{Wait: 80 * ms, Unread: round} }, 0},
	} {
		var path Path
		var now time.Duration
		for round := range uint64(30) {
			now += Round
			path.Queue(now, c.backlog(round))
			path.Hear(now, Timing{sent: now, echo: now - ms})
		}
		var f Figures
		if f.AddPaths(now, []*Path{&path, &path}); f.Waits != (Waits{RoundTrip: c.want + ms}) {
			t.Errorf("with %s it waits %v", name, f.Waits)
		}
	}
}

func FuzzFigures(f *testing.F) {
	f.Add((&Figures{"apply", time.Second, Links{9, []uint64{3, 400}, []entry.Outpost{1}}, Waits{ms, 2 * ms}, CPU{50, 90, ms}, 0, 0}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := wire.Reader{Rest: data}
		figures := ReadFigures(&in)
		if in.Err() != nil {
			return
		}
		if again := ReadFigures(&wire.Reader{Rest: figures.Append(nil)}); !reflect.DeepEqual(figures, again) {
			t.Fatalf("%+v became %+v", figures, again)
		}
		NewJudge(3).Look([]*Figures{figures, {}, nil})
	})
}

func TestAProbeThatNeedsASecondFlightCountsNoRoundTripTwice(t *testing.T) {
	const trip = 8 * time.Millisecond
	path := Path{Carried: trip}
	path.Hear(time.Second+trip, Timing{echo: time.Second})
	if got := path.waits(time.Second + trip)[RoundTrip]; got != trip {
		t.Errorf("a round trip of %v counts as %v", trip, got)
	}
}

// All three machines are short of CPU alike, and the first has slow round trips. Only a narrow card is its own fault.
func TestANarrowCardIsNamedOnABusyMachine(t *testing.T) {
	const trip = 500 * time.Millisecond
	named := func(cpu CPU, carrying time.Duration) bool {
		judge, slow := NewJudge(3), false
		for range usualRounds {
			slow = judge.Look([]*Figures{{CPU: cpu, Waits: Waits{RoundTrip: trip}, Carrying: carrying}, {CPU: cpu}, {CPU: cpu}})[0].Slow
		}
		return slow
	}
	busy := CPU{Queued: time.Millisecond}
	if idle, narrow, wide := named(CPU{}, 0), named(busy, trip), named(busy, time.Millisecond); !idle || !narrow || wide {
		t.Errorf("named on an idle machine: %v; on a busy one with a narrow card: %v, and with a wide one: %v", idle, narrow, wide)
	}
}

// The others' machines stall for longer than its card takes over a probe, and its own happens not to.
func TestANarrowCardIsNamedBesideLongerWaits(t *testing.T) {
	const probe = 26 * time.Millisecond // at 5 Mbit/s
	judge, slow, busy := NewJudge(3), false, CPU{Queued: time.Millisecond}
	stalling := &Figures{CPU: busy, Waits: Waits{Unscheduled: 2 * probe}}
	for range usualRounds {
		slow = judge.Look([]*Figures{{CPU: busy, Waits: Waits{RoundTrip: probe}, Carrying: probe}, stalling, stalling})[0].Slow
	}
	if !slow {
		t.Errorf("a replica whose card takes %v over a probe is not named", probe)
	}
}
