package trace

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// How long an episode lasts, in mission time.
const (
	shortestEpisode = 10 * time.Second
	longestEpisode  = 4 * time.Minute
)

// episode is some faults and what undoes them. Their times are not set yet.
type episode struct{ begin, end []Fault }

func fault(action, target string) Fault { return Fault{Action: action, Target: target} }

func undone(action, undo string, targets ...string) (e episode) {
	for _, target := range targets {
		e.begin, e.end = append(e.begin, fault(action, target)), append(e.end, fault(undo, target))
	}
	return e
}

func setting(action, target string, value, usual any) episode {
	return episode{
		[]Fault{{Action: action, Target: target, Value: fmt.Sprint(value)}},
		[]Fault{{Action: action, Target: target, Value: fmt.Sprint(usual)}},
	}
}

// faults gives each outpost a sequence of episodes for its replicas, its links, its vault and
// the distance between its replicas. They overlap each other, and those of other outposts.
func (r Recipe) faults(rng *rand.Rand) (all []Fault) {
	sequence := func(choices func() []episode) {
		calm := func() time.Duration { return time.Duration(rng.ExpFloat64() * float64(r.FaultEvery)) }
		for at := calm(); at < r.Length; at += shortestEpisode + calm() {
			episodes := choices()
			if len(episodes) == 0 {
				return
			}
			e := episodes[rng.IntN(len(episodes))]
			for _, f := range e.begin {
				all = append(all, Fault{at, f.Action, f.Target, f.Value})
			}
			at += shortestEpisode + time.Duration(rng.Int64N(int64(longestEpisode-shortestEpisode)))
			for _, f := range e.end {
				all = append(all, Fault{at, f.Action, f.Target, f.Value})
			}
		}
	}
	for i, o := range r.Network.Outposts {
		// Losing a second disk before the first is rebuilt is beyond what is promised, so one replica takes all such harm.
		unlucky := fmt.Sprintf("%s/%d", o.Name, 1+rng.IntN(len(o.Replicas)))
		sequence(func() []episode { return replicaEpisodes(o.Name, len(o.Replicas), unlucky, rng) })
		sequence(func() []episode { return r.linkEpisodes(entry.Outpost(i), rng) })
	}
	for _, o := range r.Network.Outposts {
		sequence(func() []episode { return vaultEpisodes(o.Name) })
	}
	for _, o := range r.Network.Outposts {
		sequence(func() []episode { return []episode{setting("distance", o.Name, 1+rng.IntN(5), 0)} })
	}
	slices.SortStableFunc(all, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return all
}

func replicaEpisodes(outpost string, replicas int, unlucky string, rng *rand.Rand) []episode {
	var shuffled []string
	for _, slot := range rng.Perm(replicas) {
		shuffled = append(shuffled, fmt.Sprintf("%s/%d", outpost, slot+1))
	}
	leader, one, majority := outpost+"/leader", shuffled[0], shuffled[:replicas/2+1]
	offset := []time.Duration{time.Minute, 50 * time.Minute, 10 * 365 * 24 * time.Hour}[rng.IntN(3)].Milliseconds() * int64(1-2*rng.IntN(2))
	episodes := []episode{
		undone("kill", "restart", leader), undone("kill", "restart", one), undone("kill", "restart", majority...),
		undone("kill", "restart", outpost), undone("stop", "restart", leader),
		undone("pause", "resume", leader), undone("pause", "resume", one), undone("pause", "resume", majority...),
		undone("isolate", "rejoin", leader), undone("isolate", "rejoin", one),
		undone("isolate-in", "rejoin", leader), undone("isolate-out", "rejoin", leader),
		undone("fill-disk", "free-disk", outpost), undone("fail-fsync", "restart", leader),
		{begin: []Fault{fault("reboot", one)}}, {begin: []Fault{fault("reboot", outpost)}},
		setting("clock", one, offset, 0), setting("clock", outpost, offset, 0),
	}
	if replicas < 3 {
		return episodes
	}
	for _, harm := range []string{"wipe", "restore-old", "flip", "truncate"} {
		e := undone("kill", "restart", unlucky)
		e.begin = append(e.begin, fault(harm, unlucky))
		episodes = append(episodes, e)
	}
	return episodes
}

func vaultEpisodes(outpost string) []episode {
	episodes := []episode{{begin: []Fault{fault("flip-vault", outpost+"/1")}}}
	for _, action := range []string{"fill-vault", "slow-vault", "hang-vault", "unmount-vault", "swap-vault"} {
		episodes = append(episodes, undone(action, "mend-vault", outpost))
	}
	return episodes
}

func (r Recipe) linkEpisodes(from entry.Outpost, rng *rand.Rand) (episodes []episode) {
	for _, l := range r.Network.Links {
		if l.From == from {
			link := r.Network.FormatLink(l.ID())
			episodes = append(episodes,
				undone("blackout", "restore", r.Network.Name(from)), undone("blackout", "restore", link),
				setting("loss", link, 1+rng.IntN(30), 100*l.Loss), setting("burst", link, 20, l.Burst),
				setting("reorder", link, 10, 100*l.Reorder), setting("repeat", link, 10, 100*l.Repeat),
				setting("corrupt", link, 5, 100*l.Corrupt),
				setting("delay", link, 1+rng.Int64N(2*l.Delay.Milliseconds()+1), 0),
				setting("rate", link, max(network.MinRate, l.Rate>>(1+rng.IntN(4))), 0))
		}
	}
	return episodes
}
