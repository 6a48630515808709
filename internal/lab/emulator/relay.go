package emulator

import (
	"container/heap"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/udp"
)

const (
	// tick is the shortest sleep between deliveries, which lets them go in batches.
	tick = time.Millisecond
	// After the emulator has stalled, a link delivers at up to catchUp times its rate. Delivering
	// everything at once would overflow the receivers' sockets.
	catchUp = 4
	// maxInFlight bounds one link's memory. A reference link holds 360 MB.
	maxInFlight = 4 << 30
)

// flight is a datagram on its way.
type flight struct {
	due  time.Duration // mission time since the emulator started
	data []byte
}

// flights is a heap with the next arrival on top.
type flights []flight

func (f flights) Len() int           { return len(f) }
func (f flights) Less(i, j int) bool { return f[i].due < f[j].due }
func (f flights) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *flights) Push(x any)        { *f = append(*f, x.(flight)) }
func (f *flights) Pop() any {
	last := len(*f) - 1
	x := (*f)[last]
	(*f)[last], *f = flight{}, (*f)[:last]
	return x
}

// relay is one link: a Model between a socket and the far outpost's receiver.
type relay struct {
	socket  *udp.Conn
	name    string
	network *network.Network
	link    network.Link
	started time.Time
	target  atomic.Pointer[string]
	// detour is the way round a named receiver, which is taken until the mission time detourTill.
	detour     atomic.Pointer[string]
	detourTill atomic.Int64
	sooner     chan struct{} // the next arrival has changed

	mu       sync.Mutex
	model    *Model
	flights  flights
	inFlight int64 // bytes
	topRate  int64 // the highest at which anything was sent
}

func newRelay(n *network.Network, link network.Link, seed uint64, log *slog.Logger) (*relay, error) {
	socket, err := udp.Open(link.Via, log)
	if err != nil {
		return nil, err
	}
	if err := socket.Configure(askForTimestamps); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &relay{
		name: n.FormatLink(link.ID()), network: n, link: link, started: time.Now(), socket: socket,
		sooner: make(chan struct{}, 1), model: NewModel(link, n.Speed, seed), topRate: link.Rate,
	}, nil
}

func (r *relay) now() time.Duration { return r.network.Mission(time.Since(r.started)) }

// launch puts datagrams on the link.
func (r *relay) launch(batch []udp.Datagram) {
	wall, now := time.Now(), r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.topRate = max(r.topRate, r.model.At(now).Rate)
	var arrivals [2]Arrival
	for _, m := range batch {
		if string(m.Bytes) == udp.Detour { // it holds until what follows has arrived, and through a pause
			r.detourTill.Store(int64(now + r.model.At(now).Delay + r.link.Jitter + r.network.Mission(time.Second)))
			continue
		}
		// The kernel's time of arrival is used, so that a stall in this process doesn't look like
		// a burst from the sender (journal/emulator.md).
		sent := max(0, now-r.network.Mission(waited(m.Control, wall)))
		if r.inFlight > maxInFlight {
			r.model.Counters.Sent.add(len(m.Bytes))
			r.model.Counters.Overflow.add(len(m.Bytes))
			continue
		}
		for _, a := range r.model.Send(arrivals[:0], sent, len(m.Bytes)) {
			r.hold(flight{a.At, a.Copy(m.Bytes)})
		}
	}
}

func (r *relay) hold(f flight) {
	if len(r.flights) == 0 || f.due < r.flights[0].due {
		select {
		case r.sooner <- struct{}{}:
		default:
		}
	}
	heap.Push(&r.flights, f)
	r.inFlight += int64(len(f.data))
}

// deliver hands datagrams to the far outpost as they fall due.
func (r *relay) deliver(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var due [][]byte
	out := r.socket.NewWriter()
	for ctx.Err() == nil {
		var wait time.Duration
		due, wait = r.takeDue(due[:0])
		if len(due) > 0 {
			began := time.Now()
			target := r.target.Load()
			if int64(r.now()) < r.detourTill.Load() {
				target = r.detour.Load()
			}
			_, _ = out.Write(due, *target) // it is logged, and the datagrams are lost
			time.Sleep(tick - time.Since(began))
			continue
		}
		timer.Reset(wait)
		select {
		case <-ctx.Done():
		case <-r.sooner:
		case <-timer.C:
		}
	}
}

// takeDue appends a tick's worth of what has arrived, and gives the wall time until the next.
func (r *relay) takeDue(due [][]byte) ([][]byte, time.Duration) {
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	perTick := float64(r.topRate) / 8 * r.network.Mission(tick).Seconds()
	budget := int(min(max(catchUp*perTick, udp.BatchSize*network.MaxDatagram), 1<<20))
	for len(r.flights) > 0 && r.flights[0].due <= now && budget > 0 {
		data := heap.Pop(&r.flights).(flight).data
		r.inFlight -= int64(len(data))
		budget -= len(data) + network.HeaderBytes
		due = append(due, data)
	}
	if len(r.flights) == 0 {
		return due, time.Hour
	}
	return due, r.network.Wall(r.flights[0].due - now)
}

func (r *relay) state() LinkState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return LinkState{Link: r.name, Weather: r.model.Weather, Now: r.model.At(r.now()), Counters: r.model.Counters, InFlightBytes: r.inFlight}
}
