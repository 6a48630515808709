package service

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/front"
)

// leastForCallers is what callers may have when the budget leaves them nothing: the floors and reserves, the calls in line, and a
// connection for each call that fits in those. One write, one read and one page can each add their own size.
func leastForCallers() (bytes int64) {
	for p, size := range poolSizes {
		bytes += size.floor + size.reserve
		if p != int(poolPages) && p != int(poolConnections) {
			bytes += (size.floor + size.reserve) / callBytes * connectionBytes
		}
	}
	return bytes + 2*maxInLine*(callBytes+connectionBytes)
}

// crowd makes calls that never end, each with a token and a connection of its own.
type crowd struct {
	*shares
	last token.ID
}

// gone spares the crowd its waits in line.
var gone = func() <-chan struct{} {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx.Done()
}()

type noSocket struct{}

func (noSocket) Cut() {}

func (noSocket) Claim(*http.Request) (*front.Call, bool) { return nil, true }

// inFakeTime runs f on a clock that needs no waiting for.
func inFakeTime(t *testing.T, f func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart) + time.Second) // it starts in the past
		f(t)
	})
}

func (c *crowd) enter(role token.Role, kind class) *caller {
	c.last++
	who := &caller{Claims: &token.Claims{ID: c.last, Role: role}, shares: c.shares, class: kind, connection: &connection{socket: noSocket{}}, response: http.Header{}, left: gone}
	for !c.makeRoom() {
		time.Sleep(acceptPoll)
	}
	c.connect(who.connection)
	who.enter()
	return who
}

// fill makes 3,000 calls, and gives those for which in holds. The others leave, and keep their connections open.
func (c *crowd) fill(role token.Role, kind class, in func(*caller) bool) (callers []*caller) {
	for range 3000 {
		if who := c.enter(role, kind); in(who) {
			callers = append(callers, who)
		} else {
			who.leave()
		}
	}
	return callers
}

func takes(bytes int64) func(*caller) bool {
	return func(who *caller) bool { return who.take(bytes, bytes) == nil }
}

func waits(who *caller) bool { return who.take(0, 0) == nil && who.mayWait() }

const paymentBytes, shortBatchBytes = 1 << 10, 100 * rowBytes

func (c *crowd) fillAllButPayments() {
	c.fill(token.Holder, classStream, waits)
	c.fill(token.Holder, classPayment, takes(shortBatchBytes))
	c.fill(token.Holder, classRead, func(who *caller) bool { return who.take(0, 0) == nil && who.takePage(smallCall) == nil })
	c.fill(token.Holder, classUrgent, takes(0))
	c.fill(token.Operator, classUrgent, takes(0))
}

func TestThousandsOfSmallCallsAreWithinTheBudget(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		for _, budget := range []int64{0, 100 << 20} {
			c := &crowd{shares: newShares()}
			c.budget.Store(budget)
			c.fillAllButPayments()
			c.fill(token.Holder, classPayment, takes(paymentBytes))
			c.fill(token.Holder, classPayment, takes(paymentBytes))
			if taken := c.memory.total() + c.reserves.total(); taken > budget+leastForCallers() {
				t.Errorf("with %d MiB to spare, callers took %d, on %d connections", budget>>20, taken>>20, c.connections)
			}
		}
	})
}

func TestPaymentsFreezesAndRevocationsHaveRoomWhateverTookTheBudget(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		const peak = 400 // payments that wait out an election of a second
		for _, before := range []int64{0, 100 << 20} {
			c := &crowd{shares: newShares()}
			c.budget.Store(before)
			c.fillAllButPayments()
			c.budget.Store(0)
			if paying := len(c.fill(token.Holder, classPayment, takes(paymentBytes))); paying < peak {
				t.Errorf("from a budget of %d MiB, only %d payments have room", before>>20, paying)
			}
			stop := c.enter(token.Operator, classUrgent)
			if stop.stops = true; stop.unwelcome || stop.take(paymentBytes, paymentBytes) != nil {
				t.Errorf("from a budget of %d MiB, a freeze has no room", before>>20)
			}
		}
	})
}

func TestFeedsGiveWayWhenTheBudgetFalls(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c := &crowd{shares: newShares()}
		c.budget.Store(100 << 20)
		feeds := c.fill(token.Holder, classStream, waits)
		search := c.enter(token.Gateway, classRead)
		if search.left = nil; !takes(4 << 20)(search) {
			t.Error("feeds have left no room for a search")
		}
		poll := func() (left int) {
			for i, feed := range feeds {
				if feed != nil && feed.mayWait() {
					left++
				} else if feed != nil {
					feed.leave()
					feeds[i] = nil
				}
			}
			return left
		}
		if left := poll(); left != len(feeds) {
			t.Errorf("one search ended %d feeds", len(feeds)-left)
		}
		c.budget.Store(0)
		if left := int64(poll()) * callBytes; left < poolSizes[poolHeld].floor || left > poolSizes[poolHeld].floor+callBytes {
			t.Errorf("feeds have %d MiB of a heap that is full", left>>20)
		}
	})
}

func TestNoConnectionIsClosedForMemoryBeforeItCanBeRead(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss, first := newShares(), &connection{socket: noSocket{}}
		ss.connect(first)
		for range sparedConnections - 1 {
			ss.connect(&connection{socket: noSocket{}})
		}
		if ss.makeRoom() || first.closed {
			t.Error("a connection that has just come made room for another")
		}
		if !enterAs(ss, 1, token.Holder).last {
			t.Error("a call leaves its connection open, though new ones are waiting")
		}
		time.Sleep(youngConnection + acceptPoll)
		if !ss.makeRoom() || ss.idle != sparedConnections-1 {
			t.Errorf("%d silent connections keep a new one out", ss.idle)
		}
	})
}

func TestACallWithNoRoomToBeTurnedAwayIsNotWaitedFor(t *testing.T) {
	c := &crowd{shares: newShares()}
	c.memory[poolUnserved].Add(poolSizes[poolUnserved].floor)
	who, body := c.enter(token.Holder, classPayment), &countedReader{Reader: iotest.ErrReader(io.EOF)}
	who.writer = httptest.NewRecorder()
	who.beforeRejection(httptest.NewRequest(http.MethodPost, "/", body), &upload{body: body, who: who})
	if body.reads > 0 || who.response.Get("Connection") != "close" {
		t.Error("the server waits for the rest of the request")
	}
}

type countedReader struct {
	io.Reader
	reads int
}

func (r *countedReader) Read(p []byte) (int, error) {
	r.reads++
	return r.Reader.Read(p)
}

func requestOn(c *connection, path string) *http.Request {
	return httptest.NewRequestWithContext(context.WithValue(context.Background(), connectionKey{}, c), http.MethodGet, path, nil)
}

func TestAPoolIsHeldToTheBudgetToTheByte(t *testing.T) {
	const budget = 100 << 20
	ss := newShares()
	ss.budget.Store(budget)
	ss.memory[poolReads].Add(budget / 2)
	if ss.place(new(charge), budget/2+1, poolWrites, claim{}) || !ss.place(new(charge), budget/2, poolWrites, claim{}) {
		t.Error("writes don't get just what reads leave")
	}
}
