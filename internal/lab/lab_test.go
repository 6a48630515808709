package lab_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// pay makes the payment with the given key at earth-1, and says whether it had been made before.
func pay(t *testing.T, l *lab.Lab, key string) (replayed bool) {
	t.Helper()
	c := must(l.Client(0))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	answer, err := c.Pay(ctx, &api.Payment{Key: key, From: "earth-1:1", To: "earth-1:2", AmountMinor: 1})
	if err != nil || answer.Outcome != api.OutcomeAccepted {
		t.Fatalf("pay %s: %v %v", key, answer, err)
	}
	return answer.Replayed
}

func awaitVoters(t *testing.T, l *lab.Lab) {
	t.Helper()
	for _, r := range l.ReplicasAt(0) {
		labtest.Await(t, r.Name+" to vote", func() bool {
			status, _ := l.Status(t.Context(), r)
			return status.GetHasMajority() && slices.Contains([]string{"leader", "follower"}, status.GetReplica().GetRole())
		})
	}
}

func TestAReplicaDoesNotCountAsAVoterFromTheMomentOfItsCut(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1})
	board, _ := lab.FindSwitchboard(must(folder.Load(l.Replica(0, 0).Dir)))
	labtest.Await(t, "all to vote", func() bool {
		voting, _ := board.Voters(t.Context(), 0)
		return len(voting) == 3
	})
	cut := l.Replica(0, (must(l.Leader(t.Context(), 0)).Slot+1)%3).Name
	labtest.Fault(t, l, "isolate", cut, "")
	if _, got := board.Voters(t.Context(), 0); !slices.Contains(got, cut) {
		t.Errorf("%v don't vote, just after %s was cut off", got, cut)
	}
}

func TestUndoingOnLeaderMeansTheReplicaThatWasHit(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1})
	scripts := [][]string{
		{"kill", "restart"}, {"stop", "restart"}, {"pause", "resume"}, {"isolate", "rejoin"}, {"isolate-out", "rejoin"}, {"isolate-in", "rejoin"},
		{"kill", "wipe", "restart"}, {"kill", "restore-old", "restart"}, {"fail-fsync", "restart"},
	}
	for i, script := range scripts {
		hit := labtest.Fault(t, l, script[0], "earth-1/leader", "")
		labtest.Await(t, fmt.Sprint("another leader after ", script), func() bool {
			leader, err := l.Leader(t.Context(), 0)
			return err == nil && leader.Name != hit[0]
		})
		pay(t, l, fmt.Sprint(i))
		for _, action := range script[1:] {
			if undone := labtest.Fault(t, l, action, "earth-1/leader", ""); !slices.Equal(undone, hit) {
				t.Fatalf("%v hit %v and then %v", script, hit, undone)
			}
		}
		awaitVoters(t, l)
	}
	labtest.Fault(t, l, "reboot", "earth-1", "")
	for i := range scripts {
		if !pay(t, l, fmt.Sprint(i)) {
			t.Errorf("the payment made during %v was lost", scripts[i])
		}
	}
	if _, err := l.Fault(t.Context(), "restart", "earth-1/leader", ""); err == nil {
		t.Error("restart found a killed leader where there is none")
	}
}

// contents reads a folder into one string, with the files in order.
func contents(dir string) (all string) {
	for _, file := range must(os.ReadDir(dir)) {
		if path := filepath.Join(dir, file.Name()); file.IsDir() {
			all += contents(path)
		} else {
			all += string(must(os.ReadFile(path)))
		}
	}
	return all
}

func TestDiskFaultsDoWhatTheySay(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 1})
	r := l.Replica(0, 1)
	if _, err := l.Fault(t.Context(), "wipe", r.Name, ""); err == nil || !strings.Contains(err.Error(), "kill it first") {
		t.Errorf("wipe on a running replica: %v", err)
	}
	after := func(action, value string) string {
		labtest.Fault(t, l, action, r.Name, value)
		return contents(r.DataDir())
	}
	killed := after("kill", "")
	after("save", "")
	if flipped := after("flip", "1"); flipped == killed || after("flip", "1") != killed {
		t.Error("flip must change the data, and the same bit for the same seed")
	}
	if len(after("truncate", "")) >= len(killed) {
		t.Error("truncate cut nothing")
	}
	if _, err := folder.Load(r.Dir); after("wipe", "") != "" || err != nil {
		t.Errorf("wipe must empty the data and keep the rest: %v", err)
	}
	if after("restore-old", "") != killed {
		t.Error("restore-old didn't put the copy back")
	}

	labtest.Fault(t, l, "restart", r.Name, "")
	labtest.Fault(t, l, "fill-disk", r.Name, "12345")
	labtest.Fault(t, l, "clock", r.Name, "-315360000000")
	labtest.Await(t, "the replica to see a full disk and a clock ten years slow", func() bool {
		status, _ := l.Status(t.Context(), r)
		return status.GetReplica().GetDiskFreeBytes() == 12345 && status.Replica.Clock.AsTime().Year() < l.Network.Genesis.Year()-8
	})
}

func TestMissionTimeStandsStillWhileStopped(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 2, Replicas: 1})
	pay(t, l, "kept")
	for name, stop := range map[string]func(){
		"stopped": func() { _ = l.Stop() },
		"crashed": func() {
			for _, pid := range l.PIDs() {
				_ = must(os.FindProcess(pid)).Kill()
			}
			labtest.Await(t, "the processes to go", func() bool { return !l.Running() })
		},
	} {
		anchor := must(l.Anchor())
		stamped := entry.TimeOf(must(l.Status(t.Context(), l.Replica(0, 0))).Outposts[0].Frontier.AsTime())
		stop()
		latest := anchor.At(time.Now(), l.Network.Speed)
		time.Sleep(100 * time.Millisecond)
		l = labtest.Start(t, lab.Options{Dir: l.Dir(), Speed: 2 * l.Network.Speed})
		if resumed := must(l.Anchor()).Mission; !l.Resumed || resumed < stamped || resumed > latest {
			t.Errorf("%s between %v and %v, and resumed at %v", name, stamped.UTC(), latest.UTC(), resumed.UTC())
		}
		if !pay(t, l, "kept") {
			t.Errorf("%s, it lost a payment", name)
		}
	}
}

func TestAFailedStartNamesTheCauseAndLeavesNothingRunning(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	l := labtest.Start(t, lab.Options{Outposts: 2})
	again := lab.Options{Dir: l.Dir(), Binary: labtest.Binary(t)}
	if _, err := lab.Start(t.Context(), again); !errors.Is(err, lab.ErrRunning) || len(l.PIDs()) != 7 {
		t.Fatalf("a second start: %v, with %v running", err, l.PIDs())
	}
	if err := l.Stop(); err != nil {
		t.Fatal(err)
	}
	refused := func(o lab.Options, want string) {
		t.Helper()
		if _, err := lab.Start(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) || l.Running() {
			t.Errorf("got %v, want %q; running: %v", err, want, l.PIDs())
		}
	}
	refused(lab.Options{Dir: l.Dir(), Outposts: 3}, "disagrees with the roster: luna is not a member")
	refused(lab.Options{Dir: l.Dir(), Openings: network.Listed(labtest.Openings(2, 1))}, "began with other accounts")

	last := l.Replica(1, 2)
	squatter := must(net.Listen("tcp", last.API))
	refused(again, "the api address of earth-2/3: listen tcp "+last.API+": bind: address already in use")
	squatter.Close()

	// This one shows only once the other processes are running.
	lock := filepath.Join(last.Dir, "lock")
	if err := errors.Join(os.Remove(lock), os.Mkdir(lock, 0o700)); err != nil {
		t.Fatal(err)
	}
	refused(again, "earth-2/3 did not start: exit status 1: open "+lock)
}

func TestCheckFault(t *testing.T) {
	n := must(lab.Options{}.Plan())
	n.Outposts[network.Mars].Replicas = network.InBuildings("a", "leader", "3")
	for line, good := range map[string]bool{
		"kill,mars@a,": true, "pause,mars@leader,": true, "kill,mars@b,": false, "kill,mars@,": false, "kill,luna@a,": false, "blackout,mars@a,": false,
		"distance,mars,2ms": true, "distance,luna,0": true, "distance,mars@a,2ms": false, "distance,mars/1,2ms": false, "distance,mars,2s": false, "distance,mars,": false,
		"blackout,mars,": true, "loss,earth-1>mars,2.5": true, "clock,luna,-5": true, "kill,mars/leader,": true, "flip,mars/3,": true,
		"delay,mars,24m": true, "delay,mars,1440000": true, "delay,mars,1.44e+06": true, "delay,mars,0": true, "rate,mars,1 Mbit/s": true, "rate,mars,2e+06": true, "rate,mars,0": true,
		"delay,mars,": false, "delay,mars,-1s": false, "delay,mars,721h": false, "delay,mars,NaN": false, "rate,mars,999": false, "rate,mars,0.1": false, "rate,mars,Inf": false, "rate,mars,1 MB/s": false,
		"explode,mars,": false, "blackout,luna>mars,": false, "blackout,mars/1,": false, "loss,mars,": false, "loss,mars,101": false, "loss,mars,NaN": false,
		"kill,mars/0,": false, "kill,mars/4,": false, "kill,pluto/leader,": false, "kill,mars/1,5": false, "clock,mars,1e30": false,
	} {
		words := strings.Split(line, ",")
		if err := lab.CheckFault(n, words[0], words[1], words[2]); (err == nil) != good || !good && !errors.Is(err, lab.ErrBadFault) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestNetworksPlacedTogetherShareNoPort(t *testing.T) {
	// Ports picked at random and let go would all but surely collide among this many.
	taken := map[string]bool{}
	for range 10 {
		n := must(lab.Options{}.Plan())
		if err := lab.Place(n, 0); err != nil {
			t.Fatal(err)
		}
		for _, e := range n.Endpoints() {
			if taken[*e.Address] {
				t.Fatalf("%s was given out twice", *e.Address)
			}
			taken[*e.Address] = true
		}
	}
}
