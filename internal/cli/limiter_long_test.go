//go:build long

package cli_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
)

// limiter is a rate cap on one link that shares no code with the emulator. The sender is given
// the limiter's sockets in place of the far outpost's, and all of them feed one queue.
type limiter struct {
	t      *testing.T
	rate   float64 // bytes a second
	fronts []*net.UDPConn
	queue  chan carried

	mu     sync.Mutex
	cut    bool
	idleAt time.Time
	passed int // bytes, since the last cut
	loss   *rand.Rand
	// offered counts the bytes that have reached the sockets since the time from. excess is the
	// most by which that has been over the rate.
	from            time.Time
	offered, excess float64
}

type carried struct {
	due  time.Time
	via  *net.UDPConn
	to   *net.UDPAddr
	data []byte
}

const (
	limiterDelay = time.Second
	limiterQueue = 200 * time.Millisecond
	limiterLoss  = 0.02
)

var countFromHere = []byte("count from here")

func newLimiter(t *testing.T, bitRate float64) *limiter {
	l := &limiter{t: t, rate: bitRate / 8, queue: make(chan carried, 1<<14), loss: rand.New(rand.NewPCG(1, 1))}
	go func() {
		for {
			select {
			case c := <-l.queue:
				time.Sleep(time.Until(c.due))
				_, _ = c.via.WriteToUDP(c.data, c.to) // the test may be over
			case <-t.Context().Done():
				return
			}
		}
	}()
	return l
}

// standIn listens at front, and carries what arrives there to behind.
func (l *limiter) standIn(front, behind string) {
	to, err := net.ResolveUDPAddr("udp", behind)
	if err != nil {
		l.t.Fatal(err)
	}
	packets, err := net.ListenPacket("udp", front)
	if err != nil {
		l.t.Fatal(err)
	}
	conn := packets.(*net.UDPConn)
	_ = conn.SetReadBuffer(4 << 20) // a smaller buffer only loses more
	l.t.Cleanup(func() { conn.Close() })
	l.fronts = append(l.fronts, conn)
	go func() {
		for buf, counting := make([]byte, 2000), false; ; {
			size, err := conn.Read(buf)
			if err != nil {
				return
			}
			if bytes.Equal(buf[:size], countFromHere) {
				counting = true
			} else if due, ok := l.admit(size+28, counting); ok {
				l.queue <- carried{due, conn, to, bytes.Clone(buf[:size])}
			}
		}
	}()
}

// admit gives the time at which a datagram arrives, unless it is lost.
func (l *limiter) admit(size int, counting bool) (due time.Time, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if counting {
		l.offered += float64(size)
		l.excess = max(l.excess, l.offered-l.rate*now.Sub(l.from).Seconds())
	}
	if l.cut || l.idleAt.Sub(now) > limiterQueue {
		return due, false
	}
	if l.passed += size; l.idleAt.Before(now) {
		l.idleAt = now
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(size) / l.rate * float64(time.Second)))
	return l.idleAt.Add(limiterDelay), l.loss.Float64() >= limiterLoss
}

func (l *limiter) setCut(cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut, l.passed = cut, 0
}

// awaitPassed waits until the link has taken this many bytes since it was last cut or healed.
func (l *limiter) awaitPassed(count int) {
	for passed := 0; passed < count; {
		labtest.Await(l.t, "the link to carry more", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			before := passed
			passed = l.passed
			return passed > before
		})
		time.Sleep(10 * time.Millisecond)
	}
}

// startCounting goes through each socket's own queue. So whatever is counted was sent afterwards,
// however late a busy machine lets the limiter read it.
func (l *limiter) startCounting() {
	l.mu.Lock()
	l.from = time.Now()
	l.mu.Unlock()
	for _, front := range l.fronts {
		if _, err := front.WriteTo(countFromHere, front.LocalAddr()); err != nil {
			l.t.Fatal(err)
		}
	}
}

// counted gives the share of the rate that was offered, and how far ahead of the rate the sender ever got.
func (l *limiter) counted() (share float64, ahead time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.offered / l.rate / time.Since(l.from).Seconds(), time.Duration(l.excess / l.rate * float64(time.Second))
}
