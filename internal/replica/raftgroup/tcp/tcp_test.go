package tcp_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/tcp"
	"meridian.example/meridian/internal/replica/raftgroup/tcp/tcptest"
)

// end is a transport and what it has received.
type end struct {
	*tcp.Transport
	messages chan []byte
	down     chan network.Slot
	// stall holds up the connection of any message that says so.
	stall chan struct{}
}

func (e *end) Deliver(_ network.Slot, msg []byte) {
	if string(msg) == "stall" {
		<-e.stall
	}
	e.messages <- msg
}

func (*end) Tenure(network.Slot) raftgroup.Tenure { return raftgroup.LastTenure }

// delistedBy requires the peer's tenure to come with its word.
func (e *end) delistedBy(t *testing.T, peer network.Slot) bool {
	tenure, delisted := e.DelistedBy(peer)
	if delisted && tenure != raftgroup.LastTenure {
		t.Errorf("it was told of the tenure %d", tenure)
	}
	return delisted
}

func (e *end) PeerDown(slot network.Slot) {
	select {
	case e.down <- slot:
	default:
	}
}

func start(t *testing.T, slot network.Slot, listener net.Listener, credentials tcp.Credentials, addresses ...string) *end {
	e := &end{messages: make(chan []byte, 1<<16), down: make(chan network.Slot, 1), stall: make(chan struct{})}
	e.Transport = tcp.New(tcp.Config{Slot: slot, Listener: listener, Addresses: addresses, Credentials: credentials})
	e.Serve(e)
	t.Cleanup(func() {
		close(e.stall)
		_ = e.Close()
	})
	return e
}

func pair(t *testing.T) (a, b *end, credentials []tcp.Credentials, addresses []string) {
	credentials = tcptest.Credentials(t, 3)
	la, lb := tcptest.Listen(t), tcptest.Listen(t)
	addresses = []string{la.Addr().String(), lb.Addr().String()}
	return start(t, 0, la, credentials[0], addresses...), start(t, 1, lb, credentials[1], addresses...), credentials, addresses
}

// reach sends msg until it arrives, and gives what else arrived first.
func reach(t *testing.T, from *end, slot network.Slot, to *end, lane raftgroup.Lane, msg []byte) (others []string) {
	t.Helper()
	for range 600 {
		from.Send(slot, lane, msg)
		for again, waiting := time.After(100*time.Millisecond), true; waiting; {
			select {
			case got := <-to.messages:
				if bytes.Equal(got, msg) {
					return others
				}
				others = append(others, string(got))
			case <-again:
				waiting = false
			}
		}
	}
	t.Fatal("the message never arrived")
	return nil
}

func TestStalledLaneHoldsUpNoOther(t *testing.T) {
	a, b, _, _ := pair(t)
	large := bytes.Repeat([]byte("bulk"), 1<<18)
	reach(t, a, 1, b, raftgroup.LaneBulk, large)
	a.Send(1, raftgroup.LaneBulk, []byte("stall"))
	for range 100 {
		a.Send(1, raftgroup.LaneBulk, large)
	}
	reach(t, a, 1, b, raftgroup.LaneControl, []byte("heartbeat"))
}

func TestClosedPeerIsReportedAndFoundAtItsNewAddress(t *testing.T) {
	a, b, credentials, addresses := pair(t)
	reach(t, b, 0, a, raftgroup.LaneControl, []byte("hello"))
	_ = b.Close()
	if slot := <-a.down; slot != 1 {
		t.Fatalf("slot %d was reported down", slot)
	}
	listener := tcptest.Listen(t)
	moved := []string{addresses[0], listener.Addr().String()}
	replacement := start(t, 1, listener, credentials[1], moved...)
	a.SetAddresses(moved)
	reach(t, a, 1, replacement, raftgroup.LaneLog, []byte("entries"))
}

func TestMuteReplicaSendsNothing(t *testing.T) {
	a, b, _, _ := pair(t)
	a.SetFaults(tcp.Faults{Mute: network.SlotSet(0).With(1)})
	a.Send(1, raftgroup.LaneControl, []byte("lost"))
	reach(t, b, 0, a, raftgroup.LaneControl, []byte("still heard"))
	a.SetFaults(tcp.Faults{})
	if others := reach(t, a, 1, b, raftgroup.LaneControl, []byte("healed")); len(others) > 0 {
		t.Fatalf("%q got through", others)
	}
}

func TestADistantReplicasMessagesComeLateAndInOrder(t *testing.T) {
	const delay = 50 * time.Millisecond
	a, b, _, _ := pair(t)
	reach(t, a, 1, b, raftgroup.LaneLog, []byte("connected"))
	b.SetFaults(tcp.Faults{Distant: network.SlotSet(0).With(0), Delay: delay})
	sent := time.Now()
	a.Send(1, raftgroup.LaneLog, []byte("first"))
	before := reach(t, a, 1, b, raftgroup.LaneLog, []byte("second"))
	if took := time.Since(sent); took < delay || !strings.Contains(fmt.Sprintf("%s", before), "first") {
		t.Fatalf("the second message took %v, and came after %q", took, before)
	}
}

func TestOtherNetworksReplicaIsRefused(t *testing.T) {
	_, b, credentials, addresses := pair(t)
	config := credentials[0].PeerClient(1)
	config.GetClientCertificate = tcptest.Credentials(t, 3)[0].PeerClient(1).GetClientCertificate
	conn, err := tls.Dial("tcp", addresses[1], config)
	if err != nil {
		t.Fatal(err) // in TLS 1.3 a client learns of its refusal only when it reads
	}
	defer conn.Close()
	_, _ = conn.Write([]byte{1, 1, 0, 0, 0, 'x'})
	if _, err := conn.Read(make([]byte, 1)); err == nil || len(b.messages) > 0 {
		t.Fatalf("accepted: error %v, %d messages", err, len(b.messages))
	}
}

// The messages are small enough for Send to write, until the socket is full in the middle of one.
func TestSendNeverWaitsForAFullSocketAndLosesNothing(t *testing.T) {
	a, b, _, _ := pair(t)
	reach(t, a, 1, b, raftgroup.LaneLog, []byte("first"))
	a.Send(1, raftgroup.LaneLog, []byte("stall"))
	const count = 1500 // 10 MB, which is more than the kernel holds and less than the queue does
	message := func(i int) []byte { return bytes.Repeat([]byte{byte(i), byte(i >> 8), 0}, 2000+i%500) }
	for i := range count {
		a.Send(1, raftgroup.LaneLog, message(i))
	}
	b.stall <- struct{}{}
	for string(<-b.messages) != "stall" {
		continue
	}
	for i := range count {
		if got := <-b.messages; !bytes.Equal(got, message(i)) {
			t.Fatalf("message %d starts with %x, and has %d bytes", i, got[:3], len(got))
		}
	}
}

func TestOnlyLongMessagesCountAsArriving(t *testing.T) {
	a, b, _, _ := pair(t)
	const entries, chunk = 9, 4 // their kinds
	for lane, kind := range map[raftgroup.Lane]byte{raftgroup.LaneLog: entries, raftgroup.LaneBulk: chunk} {
		reach(t, a, 1, b, lane, []byte{1, kind})
		if b.Arriving(0, lane) != 0 {
			t.Errorf("a short message counts on lane %d", lane)
		}
		reach(t, a, 1, b, lane, append([]byte{1, kind}, make([]byte, 100<<10)...))
		if b.Arriving(0, lane) == 0 {
			t.Errorf("a long message doesn't count on lane %d", lane)
		}
	}
}

func TestAReplicaLearnsThatAPeerHasNoAddressForIt(t *testing.T) {
	a, b, _, addresses := pair(t)
	for _, address := range []string{"", addresses[1]} {
		a.SetAddresses([]string{addresses[0], address})
		for end := time.Now().Add(time.Minute); b.delistedBy(t, 0) != (address == ""); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("it was not told that its address is %q", address)
			}
		}
	}
	if a.delistedBy(t, 1) {
		t.Error("the peer was told so too")
	}
}

// A machine that was put back to an old copy has a network file from before the other replica was added.
func TestAPeerThatHasNeverHeardOfAReplicaDoesNotCallItRemoved(t *testing.T) {
	longtest.Slow(t)
	credentials, la, lb := tcptest.Credentials(t, 3), tcptest.Listen(t), tcptest.Listen(t)
	old := start(t, 0, la, credentials[0], la.Addr().String())
	added := start(t, 1, lb, credentials[1], la.Addr().String(), lb.Addr().String())
	reach(t, added, 0, old, raftgroup.LaneControl, []byte("hello"))
	time.Sleep(1200 * time.Millisecond) // two keep-alives
	if added.delistedBy(t, 0) {
		t.Error("it was told that it has been removed")
	}
}
