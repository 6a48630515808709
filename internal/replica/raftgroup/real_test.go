package raftgroup_test

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/tcp"
	"meridian.example/meridian/internal/replica/raftgroup/tcp/tcptest"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// counter is a replica on real threads, sockets and files, whose machine counts entries.
type counter struct {
	group   atomic.Pointer[raftgroup.Group]
	leading atomic.Bool
	count   atomic.Int64
	unsaved int
	stop    func()
}

func (c *counter) Open(_ string, snap *raftgroup.Snapshot) (err error) {
	var count int64
	if snap != nil {
		_, err = fmt.Sscan(string(snap.State), &count)
	}
	c.count.Store(count)
	return err
}

func (c *counter) Close()                  {}
func (*counter) Layout(string) disk.Layout { return nil }

func (c *counter) SetLeading(leading bool) { c.leading.Store(leading) }

func (c *counter) Apply(entries []raftgroup.Committed) error {
	for _, e := range entries {
		c.count.Add(1)
		if answer, ok := e.Tag.(chan error); ok {
			answer <- nil
		}
		if c.unsaved += len(e.Data); c.unsaved > 32<<20 && c.group.Load() != nil {
			c.unsaved = 0
			c.group.Load().SaveSnapshot(raftgroup.Snapshot{Index: e.Index, State: fmt.Append(nil, c.count.Load())}, func(error) {})
		}
	}
	return nil
}

type counters struct {
	tb          testing.TB
	dirs        []string
	addresses   []string
	credentials []tcp.Credentials
	replicas    []*counter
}

func startCounters(tb testing.TB) *counters {
	const size = 3
	cs := &counters{tb: tb, credentials: tcptest.Credentials(tb, size), replicas: make([]*counter, size)}
	var listeners []net.Listener
	for slot := range network.Slot(size) {
		listeners = append(listeners, tcptest.Listen(tb))
		cs.addresses, cs.dirs = append(cs.addresses, listeners[slot].Addr().String()), append(cs.dirs, tb.TempDir())
		cs.must(raftgroup.Format(vfs.Default, cs.dirs[slot], 0, slot, size))
		tb.Cleanup(func() { cs.must(witness.Forget(witness.Name{Network: cs.dirs[slot]})) })
	}
	for slot, listener := range network.Slotted(listeners) {
		cs.start(slot, listener)
	}
	return cs
}

func (cs *counters) must(err error) {
	if cs.tb.Helper(); err != nil {
		cs.tb.Fatal(err)
	}
}

func (cs *counters) start(slot network.Slot, listener net.Listener) {
	w, err := witness.Open(witness.Name{Network: cs.dirs[slot]})
	cs.must(err)
	c, runtime := &counter{}, loop.NewReal()
	transport := tcp.New(tcp.Config{Slot: slot, Listener: listener, Addresses: cs.addresses, Credentials: cs.credentials[slot]})
	g, err := raftgroup.Start(raftgroup.Config{
		Runtime: runtime, FS: vfs.Default, Dir: cs.dirs[slot], Slot: slot, Replicas: len(cs.dirs), Transport: transport,
		Witness: w, Machine: c, ApplyLoop: runtime.NewLoop("apply"), OnFatal: func(err error) { cs.tb.Error(err) },
	})
	cs.must(err)
	c.group.Store(g)
	transport.Serve(g)
	c.stop = sync.OnceFunc(func() {
		err := transport.Close()
		runtime.Stop()
		g.Stop()
		c.leading.Store(false)
		cs.must(errors.Join(err, w.Close()))
	})
	cs.tb.Cleanup(c.stop)
	cs.replicas[slot] = c
}

func (cs *counters) await(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			cs.tb.Fatal("gave up waiting for", what)
		}
	}
}

// commit has data acknowledged, and says by which slot.
func (cs *counters) commit(data []byte) (slot network.Slot) {
	answer := make(chan error, 1)
	cs.await("an acknowledgement", func() bool {
		if slot = network.Slot(slices.IndexFunc(cs.replicas, func(c *counter) bool { return c.leading.Load() })); slot < 0 {
			return false
		}
		cs.replicas[slot].group.Load().Propose(data, answer, func(err error) { answer <- err })
		return <-answer == nil
	})
	return slot
}

func (cs *counters) awaitVoters() {
	for _, c := range cs.replicas {
		cs.await("a voter", func() bool { return c.leading.Load() || c.group.Load().Status().Role == raftgroup.RoleFollower })
	}
}

func TestRealReplicasSurviveTheLeader(t *testing.T) {
	cs := startCounters(t)
	const each = 20
	leader := network.Slot(0)
	for range each {
		leader = cs.commit(make([]byte, 20<<10))
	}
	cs.awaitVoters()
	cs.replicas[leader].stop()
	for range each {
		cs.commit([]byte("after"))
	}
	for slot, c := range network.Slotted(cs.replicas) {
		if slot == leader {
			continue
		}
		answer := make(chan error)
		cs.await("a read", func() bool {
			c.group.Load().Read(func(err error) { go func() { answer <- err }() })
			return <-answer == nil
		})
		if got := c.count.Load(); got < 2*each {
			t.Errorf("slot %d read %d entries of %d", slot, got, 2*each)
		}
	}
}

func reportLatencies(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(times[int(share*float64(len(times)-1))].Seconds()*1000, name)
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ clients, size int }{{1, 1 << 10}, {64, 64}, {4, 256 << 10}} {
		b.Run(fmt.Sprintf("%dx%dB", load.clients, load.size), func(b *testing.B) {
			cs, data := startCounters(b), make([]byte, load.size)
			cs.commit(data)
			times := make([]time.Duration, b.N)
			var clients sync.WaitGroup
			b.SetBytes(int64(load.size))
			b.ResetTimer()
			for client := range load.clients {
				clients.Go(func() {
					for i := client; i < b.N; i += load.clients {
						began := time.Now()
						cs.commit(data)
						times[i] = time.Since(began)
					}
				})
			}
			clients.Wait()
			b.StopTimer()
			reportLatencies(b, times)
		})
	}
}

// BenchmarkFailover times the gap from the leader's end to the next acknowledgement.
func BenchmarkFailover(b *testing.B) {
	cs, data := startCounters(b), []byte("entry")
	var gaps []time.Duration
	for b.Loop() {
		cs.awaitVoters()
		leader := cs.commit(data)
		began := time.Now()
		cs.replicas[leader].stop()
		cs.commit(data)
		gaps = append(gaps, time.Since(began))
		listener, err := net.Listen("tcp", cs.addresses[leader])
		cs.must(err)
		cs.start(leader, listener)
		time.Sleep(300 * time.Millisecond)
	}
	reportLatencies(b, gaps)
}

// BenchmarkIdle gives the CPU time that one replica uses in an idle second.
func BenchmarkIdle(b *testing.B) {
	cs := startCounters(b)
	cs.commit([]byte("entry"))
	used := func() time.Duration {
		var usage syscall.Rusage
		cs.must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric((used()-before).Seconds()*1000/float64(b.N*len(cs.replicas)), "cpu-ms/s")
}
