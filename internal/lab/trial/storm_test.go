//go:build long

package trial

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/labtest"
)

var (
	dir      = flag.String("dir", "", "the folder, or admin folder, of a running emulated network, for TestRunningNetwork")
	duration = flag.Duration("duration", 70*time.Second, "how long the load runs, in wall time")
	rate     = flag.Float64("rate", 2000, "payments a wall second, over all outposts")
	patience = flag.Duration("patience", 5*time.Minute, "how long the network gets to settle after the load")
	seed     = flag.Uint64("seed", 1, "chooses the faults of TestStorm")
)

// TestRunningNetwork loads and judges a network whose faults someone else makes, and undoes.
func TestRunningNetwork(t *testing.T) {
	if *dir == "" {
		t.Skip("give -dir")
	}
	l, err := lab.Attach(*dir)
	if err != nil {
		t.Fatal(err)
	}
	if l.Network.Emulator == nil {
		t.Fatal("this test moves money, so it runs only on an emulated network")
	}
	tr := newTrial(t, l)
	stop := tr.load(*rate)
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		time.Sleep(min(10*time.Second, time.Until(end)))
		progress := fmt.Sprint(tr.now().Round(time.Second), " acknowledged/final:")
		for _, s := range tr.sites {
			progress += fmt.Sprintf(" %s %d/%d", s.name, s.number.Load(), s.final.Load())
		}
		t.Log(progress)
	}
	tr.finish(stop, *patience)
}

// TestStorm takes the reference network through every fault, under load. Each
// outpost has one fault of its replicas, one of its links or time, and one of its vault at once.
func TestStorm(t *testing.T) {
	newTrial(t, labtest.Start(t, lab.Options{Seed: *seed, Leads: *seed%2 == 0})).weather(*rate, *duration)
}

// TestStormWithLongTexts is a short storm with the longest memos and names. Every outpost must end with the names that the history gives.
func TestStormWithLongTexts(t *testing.T) {
	tr := newTrial(t, labtest.Start(t, lab.Options{Seed: *seed, Outposts: 3}))
	tr.longTexts = true
	tr.weather(*rate/4, *duration/5)
	a := audit.Audit{Network: tr.lab.Network}
	for _, s := range tr.sites {
		a.Clients = append(a.Clients, s.leader)
	}
	if result, err := a.Run(t.Context()); err != nil || !result.Verified {
		t.Errorf("the audit gave %+v, %v", result, err)
	}
}

// TestStormAmongAnEvenNumber is a short storm at outposts of two, four and six replicas, in buildings.
func TestStormAmongAnEvenNumber(t *testing.T) {
	n := network.Scaled(3, 1)
	for i, layout := range []string{"ab", "aabb", "aabbcc"} {
		n.Outposts[i].Replicas = network.InBuildings(strings.Split(layout, "")...)
	}
	newTrial(t, labtest.Start(t, lab.Options{Seed: *seed, Network: n})).weather(*rate/4, *duration/3)
}

// weather makes every fault for a while under load, and then judges the record.
func (tr *trial) weather(rate float64, duration time.Duration) {
	stop := tr.load(rate)
	ctx, cancel := context.WithTimeout(tr.t.Context(), duration)
	defer cancel()
	var storms sync.WaitGroup
	for _, s := range tr.sites {
		for i, faults := range []func(*storm) []func(){(*storm).replicaFaults, (*storm).outerFaults, (*storm).vaultFaults} {
			st := &storm{trial: tr, site: s, Rand: rand.New(rand.NewPCG(*seed, uint64(2*int(s.home)+i%2+i/2<<16)))}
			storms.Go(func() {
				for all := faults(st); ctx.Err() == nil; {
					for _, i := range st.Perm(len(all)) {
						if sleep(ctx, st.upTo(time.Second)) {
							all[i]()
						}
					}
				}
			})
		}
	}
	storms.Wait()
	tr.finish(stop, *patience)
	tr.requireWholeVaults()
}

// storm is one series of faults at one outpost.
type storm struct {
	*trial
	*rand.Rand
	site *site
	// suspect may have damage that it has not come upon yet. An outpost of
	// three survives that on one replica, so all later damage goes there too.
	suspect string
}

func (st *storm) upTo(d time.Duration) time.Duration { return time.Duration(st.Int64N(int64(d))) }

func (st *storm) do(action, target string, value ...any) {
	st.t.Logf("%v: %s %s %v", st.now().Round(time.Millisecond), action, target, fmt.Sprint(value...))
	st.count("fault: "+action, 1)
	if _, err := st.lab.Fault(st.ctx, action, target, fmt.Sprint(value...)); err != nil {
		st.t.Errorf("%s %s: %v", action, target, err)
	}
}

// victims gives the replicas' names, with the leader first more often than not.
func (st *storm) victims() []string {
	replicas := st.lab.ReplicasAt(st.site.home)
	first, toLeader := network.Slot(st.IntN(len(replicas))), st.IntN(2) == 0
	if leader, err := st.lab.Leader(st.ctx, st.site.home); err == nil && toLeader {
		first = leader.Slot
	}
	var names []string
	for _, r := range slices.Concat(replicas[first:], replicas[:first]) {
		names = append(names, r.Name)
	}
	return names
}

// episode applies a fault to count replicas, and undoes it a little later.
func (st *storm) episode(action, undo string, count int) func() {
	return func() {
		hit := st.victims()
		hit = hit[:min(count, len(hit))]
		for _, name := range hit {
			st.do(action, name)
		}
		time.Sleep(st.upTo(2500 * time.Millisecond))
		for _, name := range hit {
			st.do(undo, name)
		}
	}
}

func (st *storm) harm(action string) func() {
	return func() {
		if len(st.site.replicas) < 3 { // no disk is a minority
			return
		}
		if st.suspect == "" {
			st.suspect = st.victims()[0]
		}
		name := st.suspect
		if action == "restore-old" {
			st.do("save", name)
			time.Sleep(st.upTo(time.Second))
		}
		st.do("kill", name)
		st.do(action, name)
		st.do([]string{"restart", "reboot"}[st.IntN(2)], name)
		st.awaitVoters(st.site)
		if action == "wipe" {
			st.suspect = ""
		}
	}
}

// awaitVoters waits until every replica of an outpost votes and answers reads.
func (tr *trial) awaitVoters(s *site) {
	ctx, cancel := context.WithTimeout(tr.ctx, time.Minute)
	defer cancel()
	for _, at := range s.replicas {
		for {
			answered := tr.readHash(s, at) > 0
			status, err := at.GetStatus(ctx, &api.GetStatusRequest{})
			if role := status.GetReplica().GetRole(); answered && (role == "leader" || role == "follower") {
				break
			}
			if !sleep(ctx, 50*time.Millisecond) {
				tr.require(false, converges, "%s has not come back by itself: {%v} %v", at.name, status.GetReplica(), err)
				return
			}
		}
	}
}

func (st *storm) replicaFaults() []func() {
	return []func(){
		st.episode("kill", "restart", 1), st.episode("kill", "restart", 2), st.episode("kill", "restart", 3), st.episode("stop", "restart", 1),
		st.episode("pause", "resume", 1), st.episode("pause", "resume", 2), st.episode("pause", "resume", 3),
		st.episode("isolate", "rejoin", 1), st.episode("isolate", "rejoin", 2), st.episode("isolate-in", "rejoin", 1), st.episode("isolate-out", "rejoin", 1),
		st.episode("fail-fsync", "restart", 1), st.episode("fail-fsync", "restart", 3), st.episode("fill-disk", "free-disk", 1),
		func() { st.do("reboot", st.site.name) },
		st.harm("wipe"), st.harm("restore-old"), st.harm("flip"), st.harm("truncate"),
		func() { st.skew(st.victims()[0]) }, func() { st.skew(st.site.name) },
	}
}

func (st *storm) skew(target string) {
	offsets := []time.Duration{time.Minute, 20 * time.Minute, 2 * time.Hour, 10 * 365 * 24 * time.Hour}
	st.do("clock", target, offsets[st.IntN(len(offsets))].Milliseconds()*(1-2*st.Int64N(2)))
	st.episode("kill", "restart", 1)()
	st.do("clock", target, 0)
}

func (st *storm) outerFaults() []func() {
	name, net := st.site.name, st.lab.Network
	dark := func(target string, longest time.Duration) {
		st.do("blackout", target)
		time.Sleep(st.upTo(longest))
		st.do("restore", target)
	}
	anyLink := func() string { return net.FormatLink(net.Links[st.IntN(len(net.Links))].ID()) }
	weather := func(action string, value, calm int) func() {
		return func() {
			st.do(action, name, value)
			time.Sleep(st.upTo(8 * time.Second))
			st.do(action, name, calm)
		}
	}
	operator := func(what string, err error) {
		st.t.Logf("%v: %s at %s: %v", st.now().Round(time.Millisecond), what, name, err)
		if err == nil {
			st.count("fault: "+what, 1)
		}
	}
	return []func(){
		func() { dark(name, 8*time.Second) },
		func() { dark(anyLink(), 8*time.Second) },
		func() {
			for link, i := anyLink(), 0; i < 4; i++ {
				dark(link, 300*time.Millisecond)
				time.Sleep(st.upTo(300 * time.Millisecond))
			}
		},
		weather("loss", 30, 2), weather("burst", 20, 0), weather("reorder", 20, 0), weather("repeat", 20, 0), weather("corrupt", 5, 0),
		func() {
			_, err := st.site.leader.SetLead(st.ctx, &api.SetLeadRequest{Lead: durationpb.New(st.upTo(10 * time.Minute))})
			operator("lead", err)
		},
		func() { // its blackout comes early, and may end early or late
			status, err := st.site.leader.GetStatus(st.ctx, &api.GetStatusRequest{})
			if err == nil {
				_, err = st.site.leader.PlanConjunction(st.ctx, &api.PlanConjunctionRequest{
					Start: timestamppb.New(status.Clock.AsTime().Add(time.Minute)), Duration: durationpb.New(4 * time.Minute),
					Notice: durationpb.New(30 * time.Second), Drain: durationpb.New(time.Minute),
				})
			}
			operator("plan", err)
			dark(name, 8*time.Second)
		},
	}
}
