//go:build long

package cli_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
)

func (o *operator) logged(r lab.Replica, text string) bool {
	log, err := os.ReadFile(r.LogPath())
	o.check(err)
	return strings.Contains(string(log), text)
}

// requireAgreement fails if any replica came to a different state from its outpost's other replicas.
func (o *operator) requireAgreement() {
	for _, r := range o.lab().Replicas() {
		if o.logged(r, "replicas disagree") {
			o.t.Errorf("%s had to rebuild", r.Name)
		}
	}
}

// payAt sends a request to one replica, and waits a limited time for the answer.
func (o *operator) payAt(r lab.Replica, request *api.Payment, limit time.Duration) (*api.Answer, error) {
	c, err := o.lab().Pinned(r)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(o.t.Context(), limit)
	defer cancel()
	return c.LedgerClient.Pay(ctx, request)
}

// The two names match under some releases of Unicode, and not under others.
func TestEveryReplicaGivesOneAnswerOnAName(t *testing.T) {
	const holder, payee = "Ba\u0264a", "BA\uA7CBA"
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.run("account open mars:2 --name "+holder, 0, "")
	reason, paid := "payee_name_mismatch", 0
	if words.SameName(holder, payee) {
		reason = ""
	}
	var requests []*api.Payment
	var answers []*api.Answer
	// askAll makes a new request, and repeats every one so far at each replica.
	askAll := func() {
		t.Helper()
		o.awaitVoters()
		request := &api.Payment{Key: fmt.Sprint("named-", len(requests)), From: "mars:1", To: "mars:2", AmountMinor: 1, PayeeName: payee}
		first := o.send([]*api.Payment{request})[0]
		if first.Reason != reason || (first.Outcome == api.OutcomeAccepted) != (reason == "") {
			t.Fatalf("%s gets %v, want the reason %q", request.Key, first, reason)
		} else if reason == "" {
			paid++
		}
		requests, answers = append(requests, request), append(answers, first)
		for _, r := range o.lab().ReplicasAt(mars) {
			for i, want := range answers {
				var a *api.Answer
				var err error
				labtest.Await(t, r.Name+" to answer", func() bool {
					a, err = o.payAt(r, requests[i], time.Minute)
					return !client.Unsettled(err)
				})
				if err != nil || !a.Replayed || a.Outcome != want.Outcome || a.Reason != want.Reason || a.Id != want.Id {
					t.Fatalf("%s got %v, and at %s gets %v, %v", requests[i].Key, want, r.Name, a, err)
				}
			}
		}
	}
	// Followers forward a payment, so each replica must become the leader for its own answer to be seen.
	led := map[string]bool{}
	labtest.Await(t, "every replica to have led", func() bool {
		askAll()
		leader, err := o.lab().Leader(t.Context(), mars)
		o.check(err)
		led[leader.Name] = true
		o.run("fault kill "+leader.Name, 0, "")
		o.send(requests) // waits for another leader
		o.run("fault restart "+leader.Name, 0, "")
		return len(led) == 3
	})
	o.run("fault kill mars", 0, "")
	o.run("fault restart mars", 0, "")
	askAll()
	o.awaitCalm(openings + 1 + paid)
	o.run("balance mars:2 --json", 0, fmt.Sprintf(`"final_minor":"%d"`, paid))
	o.requireAgreement()
}

func TestAnOutpostThatHaltsOnAForkAcceptsNoPayment(t *testing.T) {
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.run("fault save mars", 0, "")
	o.pay(payments("first", 3))
	o.awaitHealth(openings + 3)
	o.putDisksBack()
	o.pay(payments("second", 5))

	// Payments pour in as the fork is found. None that starts after the first has been turned away may be accepted.
	var halted atomic.Bool
	var paying sync.WaitGroup
	l := o.lab()
	for n := range 6 {
		c, err := l.Pinned(l.Replica(mars, network.Slot(n%3)))
		o.check(err)
		paying.Go(func() {
			defer c.Close()
			for i, refusals := 0, 0; refusals < 3 && t.Context().Err() == nil; i++ {
				late := halted.Load()
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				a, err := c.LedgerClient.Pay(ctx, payments(fmt.Sprint("flow-", n, "-", i), 1)[0])
				cancel()
				if client.Reason(err) == api.ReasonHalted {
					halted.Store(true)
					refusals++
				} else if late && err == nil {
					t.Errorf("after the halt, a payment gets %v", a)
					return
				}
			}
		})
	}
	t.Cleanup(paying.Wait)
	o.run("fault restore mars", 0, "")
	o.awaitStatus("ALARM at mars: fork")
	labtest.Await(t, "a payment to be turned away", halted.Load)
	paying.Wait()

	// turnAway requires that every replica turns payments away, and returns the length of Mars's stream.
	turnAway := func() (held uint64) {
		t.Helper()
		o.awaitVoters()
		for _, r := range l.ReplicasAt(mars) {
			labtest.Await(t, r.Name+" to say that it has halted", func() bool {
				a, err := o.payAt(r, payments("late", 1)[0], time.Second)
				if err == nil {
					t.Fatalf("%s answers %v", r.Name, a)
				}
				return client.Reason(err) == api.ReasonHalted
			})
			// A follower can pass on its leader's answer before it has applied the halt itself.
			labtest.Await(t, r.Name+" to show the fork", func() bool {
				s, err := l.Status(t.Context(), r)
				o.check(err)
				own := s.Outposts[mars]
				held = max(held, own.Streams[mars].Held)
				return slices.ContainsFunc(own.Alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == "fork" })
			})
		}
		return held
	}
	before := turnAway()
	o.awaitOutput("pay mars:1 earth:1 5.00 --timeout 1s", 3, "halted")
	o.run("fault kill mars", 0, "")
	o.run("fault restart mars", 0, "")
	if after := turnAway(); after != before {
		t.Errorf("the stream has grown from %d entries to %d", before, after)
	}
	o.requireAgreement()
}
