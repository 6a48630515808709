//go:build long

package cli_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// split is a production network whose Mars has two replicas in each of the buildings a and b. No other outpost runs, so Mars is in the dark.
type split struct {
	*operator
	stops map[string]func()
}

func newSplit(t *testing.T) *split {
	s := &split{newOperator(t), map[string]func(){}}
	s.write("accounts.csv", "account,name,balance\nmars:1,Payer,100000.00\nmars:2,Payee,0.00\nearth:1,Far,0.00\n")
	n := inBuildings(s.operator, "a", "a", "b", "b")
	n.Outposts[mars].Receivers = nil
	s.check(folder.WriteNetwork(s.dir, n))
	s.run("init --network network.toml --accounts accounts.csv", 0, "")
	s.run("vault create mars", 0, "")
	for number := 1; number <= 4; number++ {
		s.ship(fmt.Sprint("mars-", number))
		s.start(number)
	}
	s.awaitVoters()
	return s
}

func (s *split) start(numbers ...int) {
	for _, number := range numbers {
		s.stops[fmt.Sprint("mars-", number)] = s.serve(fmt.Sprint("mars-", number))
	}
}

func (s *split) stop(numbers ...int) {
	for _, number := range numbers {
		s.stops[fmt.Sprint("mars-", number)]()
	}
}

// signal pauses or resumes replicas. A paused one closes no connection, as one in a burnt building doesn't.
func (s *split) signal(signal syscall.Signal, numbers ...int) {
	for _, number := range numbers {
		text, err := os.ReadFile(filepath.Join(s.dir, fmt.Sprint("mars-", number, ".pid")))
		s.check(err)
		pid, err := strconv.Atoi(string(text))
		s.check(err)
		s.check(syscall.Kill(pid, signal))
	}
}

// keyedLoad has several callers, each of which repeats a payment until it has an answer.
type keyedLoad struct {
	mu       sync.Mutex
	ids      map[string]string // by key
	stopping bool
	callers  sync.WaitGroup
}

func keyed(key string) *api.Payment {
	return &api.Payment{Key: key, From: "mars:1", To: "mars:2", AmountMinor: 1}
}

func (s *split) load() *keyedLoad {
	p := &keyedLoad{ids: map[string]string{}}
	c, err := s.lab().Client(mars)
	s.check(err)
	for caller := range 16 {
		p.callers.Go(func() {
			for n, stopping := 0, false; !stopping && s.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				key := fmt.Sprint(caller, "-", n)
				if answer, err := c.Pay(s.t.Context(), keyed(key)); err == nil && answer.Outcome == api.OutcomeAccepted {
					p.mu.Lock()
					p.ids[key], stopping, n = answer.Id, p.stopping, n+1
					p.mu.Unlock()
				}
			}
		})
	}
	s.t.Cleanup(func() { p.callers.Wait(); c.Close() })
	return p
}

// awaitMore waits for a hundred more payments to be acknowledged.
func (p *keyedLoad) awaitMore(t *testing.T) {
	count := func() int { p.mu.Lock(); defer p.mu.Unlock(); return len(p.ids) }
	want := count() + 100
	labtest.Await(t, "more payments", func() bool { return count() >= want })
}

// requireKept stops the load. Each key must give its first answer, and the payee must have each payment once.
func (s *split) requireKept(p *keyedLoad) {
	p.mu.Lock()
	p.stopping = true
	p.mu.Unlock()
	p.callers.Wait()
	c, err := s.lab().Client(mars)
	s.check(err)
	defer c.Close()
	for key, id := range p.ids {
		if answer, err := c.Pay(context.Background(), keyed(key)); err != nil || answer.Id != id {
			s.t.Fatalf("the key %s was acknowledged as %s, and now gives %v, %v", key, id, answer, err)
		}
	}
	s.run("balance mars:2", 0, fmt.Sprintf("%d.%02d", len(p.ids)/100, len(p.ids)%100))
}

func TestATakeoverUnderLoadAndTheWayBack(t *testing.T) {
	s := newSplit(t)
	s.run("token issue --role operator --at mars --out kept.token", 0, "")
	s.run("token issue --role operator --at mars --out revoked.token", 0, "")
	s.awaitOutput("status --json", 0, `{"name":"a","replicas":[1,2],"if_lost":"takeover"}`)
	s.run("replica takeover mars", 2, "--building")
	s.run("replica takeover mars --building c", 2, "it has a, b")
	s.run("replica takeover mars --building a", 1, "has a majority")
	p := s.load()
	p.awaitMore(t)
	s.run("token revoke revoked.token", 0, "")

	lost, left := []int{1, 2}, "b"
	if s.led(mars).Leader > 2 {
		lost, left = []int{3, 4}, "a"
	}
	gone := map[string]string{"a": "b", "b": "a"}[left]
	s.signal(syscall.SIGSTOP, lost...)
	began := time.Now()
	s.run("replica takeover mars --building "+left, 0, "meridian replica add mars --building "+gone)
	s.run("pay mars:1 earth:1 1.00 --token-file kept.token", 0, "")
	t.Logf("from the command to the first answer: %v", time.Since(began))
	s.run("pay mars:1 earth:1 1.00 --token-file revoked.token", 1, "token_revoked")
	s.run("replica takeover mars --building "+left, 0, "has every acknowledged payment")
	s.awaitOutput("status", 0, "ALARM at mars: buildings")
	p.awaitMore(t)

	// The old pair wakes, with its leader. It serves nothing, and can't take over in turn.
	s.signal(syscall.SIGCONT, lost...)
	old := fmt.Sprint("machines/mars-", lost[0])
	for _, flags := range []string{"", " --discard vault"} {
		if text := string(s.run("replica takeover mars --yes --building "+gone+" --dir "+old+flags, 1, "")); strings.Contains(text, "goes on") {
			t.Fatal(text)
		}
	}
	p.awaitMore(t)
	s.stop(lost...)

	places := s.lab().Network.Outposts[mars].Replicas
	s.run("replica add mars --host 127.0.0.1", 2, "--building")
	for i, number := range lost {
		at := places[number-1]
		add := fmt.Sprintf("replica add mars --building %s --new-api %s --new-raft %s --new-link %s", gone, at.API, at.Raft, at.Link)
		s.run(add, 0, "Wrote an empty")
		s.ship(fmt.Sprint("mars-", 5+i))
		s.start(5 + i)
		s.awaitVoters()
		s.run(add, 0, fmt.Sprintf("mars has %d replicas", 3+i))
	}
	s.awaitOutput("status --json", 0, `"replicas":[5,6],"if_lost":"takeover"}`)
	p.awaitMore(t)

	// Now the first survivors burn with the vault, and the new pair has restarted. No admin folder is at hand.
	s.stop(1, 2, 3, 4, 5, 6)
	s.check(os.Rename(filepath.Join(s.dir, "vault"), filepath.Join(s.dir, "burnt")))
	s.start(5, 6)
	command := "replica takeover mars --yes --building " + gone
	s.awaitOutput(command+" --dir machines/mars-5", 1, "--discard vault")
	s.run(command+" --dir machines/mars-5 --discard vault", 0, "run this command again with the admin folder")
	p.awaitMore(t)
	s.run(command, 0, "It has removed")
	s.requireKept(p)
}

// reboot loses the witnesses of stopped replicas.
func (s *split) reboot(numbers ...int) {
	for _, number := range numbers {
		s.check(folder.ForgetWitness(filepath.Join(s.dir, "machines", fmt.Sprint("mars-", number))))
	}
}

func TestThreeOfFourComeBackFromAPowerCut(t *testing.T) {
	s := newSplit(t)
	p := s.load()
	p.awaitMore(t)
	leader := s.led(mars).Leader
	s.signal(syscall.SIGSTOP, 1, 2, 3, 4)
	s.stop(1, 2, 3, 4)
	s.reboot(1, 2, 3, 4)
	for number := 1; number <= 4; number++ {
		if number != leader {
			s.start(number)
		}
	}
	p.awaitMore(t)
	s.start(leader)
	s.awaitVoters()
	s.requireKept(p)
}

// One building's storage and the vault are put back to a snapshot, while the only other machine that has some payments is down.
func TestLimitThreeOfFourWithTwoOldDisksLoseWhatTheVaultLacks(t *testing.T) {
	s := newSplit(t)
	s.run("pay mars:1 mars:2 1.00", 0, "")
	s.stop(1, 2, 3, 4)
	putBack := []string{"machines/mars-1/data", "machines/mars-2/data", "vault"}
	for i, dir := range putBack {
		s.check(os.CopyFS(filepath.Join(s.dir, fmt.Sprint("copy-", i)), os.DirFS(filepath.Join(s.dir, dir))))
	}
	s.start(1, 2, 3)
	s.run("pay mars:1 mars:2 2.00 --timeout 1m", 0, "")
	s.stop(1, 2, 3)
	for i, dir := range putBack {
		s.check(os.RemoveAll(filepath.Join(s.dir, dir)))
		s.check(os.Rename(filepath.Join(s.dir, fmt.Sprint("copy-", i)), filepath.Join(s.dir, dir)))
	}
	s.reboot(1, 2, 3, 4)
	s.start(1, 2, 4)
	s.awaitOutput("balance mars:2", 0, "1.00")

	// The fourth replica sets its data aside, or stops if it knows the payment to be committed.
	node := s.command("node --dir machines/mars-3")
	s.check(node.Start())
	ended := make(chan error, 1)
	go func() { ended <- node.Wait() }()
	t.Cleanup(func() { _ = node.Process.Kill() })
	kept := "machines/mars-3/data"
	labtest.Await(t, "the fourth replica to keep its data", func() bool {
		if _, err := os.Stat(filepath.Join(s.dir, kept, raftgroup.SetAsideName)); err == nil {
			kept = filepath.Join(kept, raftgroup.SetAsideName)
			return true
		}
		return len(ended) > 0
	})
	s.run("backup compare "+kept+" --dir machines/mars-3 --sheet missing.csv", 0, "missing.csv has 1 of them")
}
