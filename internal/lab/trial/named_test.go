//go:build long

package trial

import (
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

// scene is two outposts under light load. Tests hurt the far one, and end with the whole verdict.
type scene struct {
	*trial
	near, far *site
	stopLoad  func()
}

func newScene(t *testing.T) *scene {
	tr := newTrial(t, labtest.Start(t, lab.Options{Outposts: 2}))
	return &scene{tr, tr.sites[0], tr.sites[1], tr.load(200)}
}

func (s *scene) end() { s.finish(s.stopLoad, time.Minute) }

func (s *scene) fault(action string, targets ...replica) {
	s.t.Helper()
	for _, r := range targets {
		labtest.Fault(s.t, s.lab, action, r.name, "")
	}
}

// roles gives the far outpost's leader, and then its followers.
func (s *scene) roles() (leader, second, last replica) {
	s.awaitVoters(s.far)
	found, err := s.lab.Leader(s.ctx, s.far.home)
	s.must(err)
	all := slices.Concat(s.far.replicas[found.Slot:], s.far.replicas[:found.Slot])
	return all[0], all[1], all[2]
}

func (s *scene) payment(at *site) *write {
	return s.payments(at, fields{from: pick(at.crowd), to: s.near.poor[0], amount: 1})
}

func (s *scene) pay(at *site) *api.Answer {
	s.t.Helper()
	defer time.AfterFunc(time.Minute, s.giveUp).Stop()
	answer := s.settle(s.payment(at), at.leader)
	if answer.GetOutcome() != api.OutcomeAccepted {
		s.t.Fatalf("%s answered a payment with {%v}", at.name, answer)
	}
	return answer
}

// tryOnce gives the error of one attempt at a payment, which is settled in the end.
func (s *scene) tryOnce(at replica) error {
	w, stopOthers := s.payment(s.far), s.stopLoad
	s.stopLoad = func() { stopOthers(); s.settle(w, s.far.leader) }
	return s.attempt(w, at.Client)
}

// Package sim holds this to its two seconds, on a clock that no other work can slow.
func TestTwoReplicasKilledAndOneRestarts(t *testing.T) {
	for survivor, name := range []string{"the leader survives", "a follower survives"} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			leader, second, last := s.roles()
			pair := []replica{leader, second}
			alive, back := pair[survivor], pair[1-survivor]
			s.fault("kill", back, last)
			killed := time.Now()
			labtest.Await(t, "payments to be turned away", func() bool {
				err := s.tryOnce(alive)
				if err == nil {
					t.Fatal("one replica of three settled a payment")
				}
				return client.Reason(err) == api.ReasonNoMajority
			})
			t.Log("turned away after", time.Since(killed))
			s.fault("restart", back)
			s.pay(s.far)
			s.fault("restart", last)
			s.end()
		})
	}
}

func TestReplicaReturnsWithoutWhatItAcknowledged(t *testing.T) {
	for _, harm := range []string{"wipe", "restore-old"} {
		for _, start := range []string{"restart", "reboot"} {
			t.Run(harm+" and "+start, func(t *testing.T) {
				s := newScene(t)
				c, a, b := s.roles()
				s.fault("save", b)
				s.fault("isolate", a)
				s.pay(s.far)
				s.fault("kill", b, c)
				s.fault(harm, b)
				s.fault(start, b)
				s.fault("rejoin", a)
				for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
					for _, r := range []replica{a, b} {
						if s.tryOnce(r) == nil || s.readBalance(s.far, r, s.far.poor[0]) != nil {
							t.Fatalf("%s answered without the only replica that has every payment", r.name)
						}
					}
				}
				s.fault("restart", c)
				s.awaitVoters(s.far)
				s.fault("kill", c) // so that b has to carry its weight
				s.pay(s.far)
				s.fault("restart", c)
				s.end()
			})
		}
	}
}

func TestRetryRacesItsOriginalAcrossAFailover(t *testing.T) {
	s := newScene(t)
	for _, fault := range slices.Repeat([][2]string{{"kill", "restart"}, {"pause", "resume"}, {"isolate-in", "rejoin"}, {"stop", "restart"}}, 2) {
		leader, second, _ := s.roles()
		// Payments keep going to the leader until the fault, so some are in every stage of their commit.
		var callers sync.WaitGroup
		hit := make(chan struct{})
		for range 16 {
			callers.Go(func() {
				for {
					w := s.payment(s.far)
					original := make(chan error, 1)
					callers.Go(func() { original <- s.attempt(w, leader.Client) })
					select {
					case err := <-original:
						if err == nil {
							continue
						}
					case <-hit:
					}
					s.settle(w, second.Client)
					return
				}
			})
		}
		s.fault(fault[0], leader)
		close(hit)
		s.pay(s.far)
		s.fault(fault[1], leader)
		callers.Wait()
	}
	s.end()
}

func TestFullDisk(t *testing.T) {
	s := newScene(t)
	first, follower, _ := s.roles()
	s.fault("fill-disk", first)
	labtest.Await(t, "another leader", func() bool { leader, _, _ := s.roles(); return leader.name != first.name })
	for range 2 {
		s.pay(s.far)
		labtest.Await(t, "a payment through the full replica", func() bool { return s.tryOnce(first) == nil })
		labtest.Await(t, "a read from the full replica", func() bool { return s.readBalance(s.far, first, s.far.poor[0]) != nil })
		s.fault("kill", first)
		s.fault("restart", first)
	}

	s.fault("fill-disk", follower)
	labtest.Await(t, "payments to be turned away", func() bool { return client.Reason(s.tryOnce(follower)) == api.ReasonDiskFull })
	paid := s.pay(s.near)
	labtest.Await(t, "finality elsewhere", func() bool {
		got, _ := s.near.leader.GetPayment(s.ctx, &api.GetPaymentRequest{Id: paid.Id})
		return got.GetState() == api.StateFinal
	})
	labtest.Await(t, "a read from a full replica", func() bool { return s.readBalance(s.far, follower, s.far.poor[0]) != nil })
	for _, r := range s.far.replicas {
		if s.tryOnce(r) == nil {
			t.Errorf("%s settled a payment while most disks were still full", r.name)
		}
	}
	s.fault("free-disk", follower)
	s.pay(s.far)
	s.fault("free-disk", first)
	s.end()
}

func TestLeaderThatIsCutOffShowsNothingStale(t *testing.T) {
	s := newScene(t)
	for _, fault := range slices.Repeat([][2]string{{"isolate", "rejoin"}, {"pause", "resume"}}, 3) {
		leader, _, _ := s.roles()
		s.fault(fault[0], leader)
		s.pay(s.far)
		// A paused leader finds these waiting when it wakes, before it has heard of its successor.
		var readers sync.WaitGroup
		for range 16 {
			readers.Go(func() { s.readLatest(s.far, leader) })
		}
		time.Sleep(50 * time.Millisecond)
		s.fault(fault[1], leader)
		readers.Wait()
	}
	s.end()
}
