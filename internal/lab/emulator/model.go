// Package emulator stands in for the space between outposts.
//
// Model is the physics of one link. It is pure and seeded, so the simulator
// runs it too: the caller supplies the time, holds the datagrams and delivers
// them when told. Run puts a Model between real sockets for every link of a
// network, and Control is the client of its control endpoint.
package emulator

import (
	"cmp"
	"math/rand/v2"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

const (
	// queueWall is how long a link's queue is. It is measured in wall time,
	// because what it has to absorb is a sender's timers and scheduling.
	queueWall = 100 * time.Millisecond
	// queueDatagrams is the fewest datagrams that a queue holds, however slow its link is.
	queueDatagrams = 32
	// reorderHold is the longest extra wait of a reordered or repeated datagram, beyond jitter.
	reorderHold = 2 * time.Second
)

// Weather is the part of a link that faults change. The fields other than
// Dark mean what those of network.Link do.
type Weather struct {
	Dark    bool    `json:"dark"`
	Loss    float64 `json:"loss"`
	Burst   float64 `json:"burst"`
	Reorder float64 `json:"reorder"`
	Repeat  float64 `json:"repeat"`
	Corrupt float64 `json:"corrupt"`
	// Delay and Rate replace those of the network file and of any contact, unless they are zero.
	Delay time.Duration `json:"delay_ns,omitempty"`
	Rate  int64         `json:"rate,omitempty"`
}

// Usual is a link's weather as the network file gives it.
func Usual(l network.Link) Weather {
	return Weather{Loss: l.Loss, Burst: l.Burst, Reorder: l.Reorder, Repeat: l.Repeat, Corrupt: l.Corrupt}
}

// Count is an amount of traffic. Bytes include the IP and UDP headers.
type Count struct {
	Datagrams uint64 `json:"datagrams"`
	Bytes     uint64 `json:"bytes"`
}

func (c *Count) add(size int) {
	c.Datagrams++
	c.Bytes += uint64(size + network.HeaderBytes)
}

// Counters say what became of a link's datagrams. Each datagram in Sent is also counted in exactly
// one of Oversize, Dark, Overflow, Lost and Carried.
type Counters struct {
	Sent      Count `json:"sent"`
	Oversize  Count `json:"oversize"`
	Dark      Count `json:"dark"`
	Overflow  Count `json:"overflow"`
	Lost      Count `json:"lost"`
	Carried   Count `json:"carried"`
	Repeated  Count `json:"repeated"`
	Corrupted Count `json:"corrupted"`
}

// Arrival is one copy of a datagram reaching the far outpost.
type Arrival struct {
	At  time.Duration // on the clock given to Send
	Bit int           // the bit that is flipped on the way, or -1
}

// Copy returns the datagram as it arrives, in memory of its own.
func (a Arrival) Copy(datagram []byte) []byte {
	arrived := append([]byte(nil), datagram...)
	if a.Bit >= 0 {
		arrived[a.Bit/8] ^= 1 << (a.Bit % 8)
	}
	return arrived
}

// Model is one link. It is not safe for concurrent use.
type Model struct {
	Weather  Weather // may be changed between calls
	Counters Counters

	link    network.Link
	plan    *contacts.Plan
	origin  entry.Time    // when the clock given to Send read zero
	queue   time.Duration // the shortest that the queue gets
	random  *rand.Rand
	idleAt  time.Duration // when all that is queued will have left
	rate    int64         // at which idleAt was worked out
	inBurst bool
}

// NewModel makes a link in a network that runs at the given speed. The same seed and calls give
// the same results. Different links get different random numbers from one seed.
func NewModel(link network.Link, speed float64, seed uint64) *Model {
	return &Model{
		Weather: Usual(link), link: link, queue: time.Duration(float64(queueWall) * speed), rate: link.Rate,
		random: rand.New(rand.NewPCG(seed, uint64(link.From)<<8|uint64(link.To))),
	}
}

// Follow makes a plan the truth: where it speaks for the link, the link is dark between contacts
// and has each contact's rate and delay. The clock given to Send read zero at origin. A nil plan
// ends this.
func (m *Model) Follow(plan *contacts.Plan, origin entry.Time) { m.plan, m.origin = plan, origin }

// Conditions are what a link really does at one moment.
type Conditions struct {
	Lit   bool          `json:"lit"`
	Delay time.Duration `json:"delay_ns"`
	Rate  int64         `json:"rate"` // bit/s
}

// Conditions gives what a link does at t in this weather, if it follows a plan, which may be nil.
func (w Weather) Conditions(link network.Link, plan *contacts.Plan, t entry.Time) Conditions {
	if contact, ok := plan.At(link.ID(), t); ok {
		link.Delay, link.Rate = contact.Delay, contact.Rate
	}
	return Conditions{Lit: !w.Dark && !plan.Gap(link.ID(), t), Delay: cmp.Or(w.Delay, link.Delay), Rate: cmp.Or(w.Rate, link.Rate)}
}

// At gives the link's conditions at a time on the clock given to Send, in its present weather.
func (m *Model) At(now time.Duration) Conditions {
	return m.Weather.Conditions(m.link, m.plan, m.origin.Add(now))
}

func (m *Model) airtime(size int) time.Duration {
	bits := int64(size+network.HeaderBytes) * 8
	return time.Duration((bits*int64(time.Second)-1)/m.rate + 1)
}

// setRate drains the queue at a new rate, so that a link that was very slow doesn't stay blocked.
func (m *Model) setRate(now time.Duration, rate int64) {
	if rate != m.rate && m.idleAt > now {
		m.idleAt = now + time.Duration(float64(m.idleAt-now)*float64(m.rate)/float64(rate))
	}
	m.rate = rate
}

// Send puts a datagram of size bytes on the link, and appends its arrivals:
// none, one or two. now is mission time from any origin, and not negative.
func (m *Model) Send(dst []Arrival, now time.Duration, size int) []Arrival {
	m.Counters.Sent.add(size)
	conditions := m.At(now)
	m.setRate(now, conditions.Rate)
	switch {
	case size > network.MaxDatagram, m.link.MTU != 0 && size+network.HeaderBytes > m.link.MTU:
		m.Counters.Oversize.add(size)
		return dst
	case !conditions.Lit, m.plan.Gap(m.link.ID(), m.origin.Add(max(m.idleAt, now))): // the contact ends while it waits
		m.Counters.Dark.add(size)
		return dst
	case m.idleAt-now > max(m.queue, queueDatagrams*m.airtime(network.MaxDatagram)):
		m.Counters.Overflow.add(size)
		return dst
	}
	// A datagram takes its time on the link even if it is then lost.
	m.idleAt = max(m.idleAt, now) + m.airtime(size)
	if m.loses() {
		m.Counters.Lost.add(size)
		return dst
	}
	m.Counters.Carried.add(size)
	dst = append(dst, m.arrival(size, conditions.Delay, m.chance(m.Weather.Reorder)))
	if m.chance(m.Weather.Repeat) {
		m.Counters.Repeated.add(size)
		dst = append(dst, m.arrival(size, conditions.Delay, true))
	}
	return dst
}

func (m *Model) arrival(size int, delay time.Duration, late bool) Arrival {
	a := Arrival{At: m.idleAt + delay + m.upTo(m.link.Jitter), Bit: -1}
	if late {
		a.At += m.link.Jitter + m.upTo(reorderHold)
	}
	if size > 0 && m.chance(m.Weather.Corrupt) {
		m.Counters.Corrupted.add(size)
		a.Bit = m.random.IntN(size * 8)
	}
	return a
}

// loses decides whether the next datagram is lost, by Gilbert's two-state model. Everything is
// lost during a burst and nothing outside one. The chances of changing state are set to give the
// weather's mean burst length and loss rate.
func (m *Model) loses() bool {
	w := m.Weather
	if w.Burst <= 1 || w.Loss <= 0 || w.Loss >= 1 {
		return m.chance(w.Loss)
	}
	odds := w.Loss / (1 - w.Loss)
	length := max(w.Burst, odds) // heavy loss can't be made of short bursts
	if m.inBurst {
		m.inBurst = !m.chance(1 / length)
	} else {
		m.inBurst = m.chance(odds / length)
	}
	return m.inBurst
}

func (m *Model) chance(p float64) bool { return p > 0 && m.random.Float64() < p }

func (m *Model) upTo(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit) + 1))
}
