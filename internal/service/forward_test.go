package service_test

import (
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/rpc"
)

// once makes a client show exactly what one replica answers.
var once = client.Config{Pinned: true, MaxAttempts: 1, NoBatching: true}

func payment(key string) *api.Payment {
	return &api.Payment{Key: key, From: "earth-1:1", To: "earth-1:2", AmountMinor: 5}
}

func wantReason(t *testing.T, err error, reason string) {
	t.Helper()
	if client.Reason(err) != reason {
		t.Errorf("got %v, want %s", err, reason)
	}
}

func TestWriteIsNeverForwardedInALoop(t *testing.T) {
	t.Parallel()
	script := &rig.Script{Believes: func(slot network.Slot) network.Slot { return (slot + 1) % 3 }}
	_, err := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, once).Pay(rig.Context(t), payment("k"))
	wantReason(t, err, api.ReasonNoMajority)
}

func TestWriteWaitsOutAnElection(t *testing.T) {
	var looks atomic.Int64
	script := &rig.Script{Believes: func(slot network.Slot) network.Slot {
		if slot == 1 && looks.Add(1) <= 3 {
			return []network.Slot{0, -1, -1}[looks.Load()-1] // the dead leader, then none
		}
		return 2
	}}
	n := rig.Start(t, rig.Options{Node: script.Node})
	n.Listener(0, 0).Kill()
	rig.Must(n.Client(0, 1, once).Pay(rig.Context(t), payment("k")))(t)
	if script.Accepted() != 1 {
		t.Errorf("the payment arrived %d times", script.Accepted())
	}
}

func TestWriteWaitsForANewLeaderToBeReady(t *testing.T) {
	for slot, name := range network.Slotted([]string{"at the leader", "at a follower"}) {
		t.Run(name, func(t *testing.T) {
			var tries atomic.Int64
			script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error {
				if tries.Add(1) <= 3 {
					return replica.ErrNoMajority
				}
				return nil
			}}
			rig.Must(rig.Start(t, rig.Options{Node: script.Node}).Client(0, slot, once).Pay(rig.Context(t), payment("k")))(t)
			if script.Accepted() != 1 {
				t.Errorf("the payment arrived %d times", script.Accepted())
			}
		})
	}
}

func TestABatchIsPassedOnWholeByALeaderThatLosesOffice(t *testing.T) {
	full := &api.Payment{Key: "k", From: "earth-1:1", To: "earth-1:2", AmountMinor: 5, Memo: "rent", PayeeName: "Ada", AllowDuplicate: true, Uetr: uetr, EndToEndId: "inv-1", Remittance: "Seeds"}
	for m, i := full.ProtoReflect(), 0; i < m.Descriptor().Fields().Len(); i++ {
		if field := m.Descriptor().Fields().Get(i); !m.Has(field) {
			t.Fatalf("set %s here, since it must be passed on too", field.Name())
		}
	}
	for name, rows := range map[string][]*api.Payment{"sound": {full, payment("l")}, "dated": {full, payment("l")}, "flawed": {full, {Key: "l", From: "earth-1:1", To: "nowhere"}}} {
		t.Run(name, func(t *testing.T) {
			arrived := make(chan []ledger.Request, 3)
			script := &rig.Script{}
			script.OnSubmit = func(slot network.Slot, b *ledger.Batch) error {
				if arrived <- b.Requests; slot == 0 {
					script.Elect(1)
					return replica.ErrNotLeader
				}
				return nil
			}
			c, batch := rig.Start(t, rig.Options{Node: script.Node}).Client(0, 0, once), &api.PayBatchRequest{Payments: rows}
			if name == "dated" {
				rig.Must(c.PayDatedBatch(rig.Context(t), &api.PayDatedBatchRequest{Payments: []*api.DatedPayment{
					{Payment: rows[0], ReleaseAt: timestamppb.Now()}, {Payment: rows[1], ReleaseAfter: durationpb.New(time.Hour)},
				}}))(t)
			} else {
				rig.Must(c.PayBatch(rig.Context(t), batch))(t)
			}
			if first, second := <-arrived, <-arrived; len(first) != len(rows) || !reflect.DeepEqual(first, second) {
				t.Errorf("the first leader got %+v, and the second %+v", first, second)
			}
		})
	}
}

func TestLeaderThatStaysWithoutAMajorityTurnsWritesAway(t *testing.T) {
	t.Parallel()
	script := &rig.Script{OnSubmit: func(network.Slot, *ledger.Batch) error { return replica.ErrNoMajority }}
	n := rig.Start(t, rig.Options{Node: script.Node})
	for slot := range network.Slot(2) {
		_, err := n.Client(0, slot, once).Pay(rig.Context(t), payment("k"))
		wantReason(t, err, api.ReasonNoMajority)
	}
}

func TestForwardThatMayHaveArrivedIsUnknown(t *testing.T) {
	for name, fail := range map[string]func(*rig.Listener){"killed": (*rig.Listener).Kill, "paused": (*rig.Listener).Pause} {
		t.Run(name, func(t *testing.T) {
			var n atomic.Pointer[rig.Network]
			script := &rig.Script{}
			script.OnSubmit = func(slot network.Slot, _ *ledger.Batch) error {
				if slot != 0 {
					t.Error("the follower sent the payment again")
				}
				fail(n.Load().Listener(0, 0))
				script.Elect(2)
				return nil
			}
			n.Store(rig.Start(t, rig.Options{Node: script.Node}))
			_, err := n.Load().Client(0, 1, once).Pay(rig.Context(t), payment("k"))
			if e, ok := errors.AsType[*client.Error](err); !ok || e.Outcome != api.OutcomeUnknown {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A follower that is short of CPU misses heartbeats just when the leader's answers are slow.
func TestASlowForwardOutlastsAMomentWithNoLeader(t *testing.T) {
	t.Parallel()
	var doubts atomic.Bool
	script := &rig.Script{
		Believes: func(slot network.Slot) network.Slot {
			if slot == 1 && doubts.Swap(false) {
				return -1
			}
			return 0
		},
		OnSubmit: func(network.Slot, *ledger.Batch) error {
			time.Sleep(rpc.ElectionWait)
			for doubts.Store(true); rpc.Pause(t.Context(), 50*time.Millisecond) && doubts.Load(); {
				continue
			}
			return nil
		},
	}
	rig.Must(rig.Start(t, rig.Options{Node: script.Node}).Client(0, 1, once).Pay(rig.Context(t), payment("k")))(t)
}
