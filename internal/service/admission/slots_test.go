package admission

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

func newShares() *Shares { return New(memory.Default(), 1<<20, 3) }

// leastShares are those of a replica with the least memory.
func leastShares() *Shares { return New(memory.New(0), 1<<20, 3) }

// inFakeTime runs f on a clock that needs no waiting for.
func inFakeTime(t *testing.T, f func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart) + time.Second) // it starts in the past
		f(t)
	})
}

// secureBytes is what a connection with TLS and HTTP/2 counts as.
const secureBytes = front.SecureBytes

func (ss *Shares) connect() *gate.Connection {
	c := ss.room.connections.New(func() {})
	c.Open(secureBytes)
	return c
}

func (ss *Shares) uncounted() *gate.Connection {
	c := ss.connect()
	c.Closed()
	return c
}

// playedCall is a call with no caller. It waits for one only when a test says so.
type playedCall struct {
	exchange
	*httptest.ResponseRecorder
	on   *gate.Connection
	then func()

	mu     sync.Mutex
	waited time.Duration
	since  time.Time
}

func (c *playedCall) Connection() *gate.Connection { return c.on }
func (c *playedCall) Then(f func())                { c.then = f }
func (*playedCall) Cover()                         {}
func (*playedCall) Paced()                         {}
func (*playedCall) HeaderBytes() int64             { return 0 }
func (*playedCall) HangUp()                        {}
func (*playedCall) ForgetWaits()                   {}
func (*playedCall) Stalled() bool                  { return false }
func (*playedCall) Unread() int64                  { return 0 }

func (*playedCall) Interrupt(error, time.Duration) {}

func (c *playedCall) Waited() (_ time.Duration, now bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since.IsZero() {
		return c.waited, false
	}
	return c.waited + time.Since(c.since), true
}

// awaitCaller has a played call wait for its caller until done is called.
func (c *Caller) awaitCaller() (done func()) {
	call := c.call.(*playedCall)
	set := func(since time.Time) {
		waited, _ := call.Waited()
		call.mu.Lock()
		defer call.mu.Unlock()
		call.waited, call.since = waited, since
	}
	set(time.Now())
	return func() { set(time.Time{}) }
}

// enterAs starts a write on a connection that is not counted.
func enterAs(ss *Shares, id token.ID, role token.Role) *Caller {
	return enterOn(ss, ss.uncounted(), id, role, Payment)
}

func enterOn(ss *Shares, on *gate.Connection, id token.ID, role token.Role, kind Class) *Caller {
	who := &Caller{Claims: &token.Claims{ID: id, Role: role}, shares: ss, class: kind, connection: on, call: new(playedCall), response: http.Header{}}
	who.enter()
	return who
}

func (ss *Shares) used() (bytes int64) {
	for _, lane := range ss.Lanes() {
		bytes += lane.Held()
	}
	return bytes
}

// sweeping gives memory back until the test ends.
func sweeping(t *testing.T, ss *Shares) {
	go func() {
		for over := time.Duration(0); rpc.Pause(t.Context(), sweepEvery); {
			ss.giveBack(&over)
		}
	}()
}

// crowd makes calls that never end, each with a token and a connection of its own. None waits in line.
type crowd struct {
	*Shares
	last token.ID
}

var gone = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// fill makes 12,000 calls, and counts those that have room. The others leave, and keep their connections open.
func (c *crowd) fill(role token.Role, kind Class, hasRoom func(*Caller) bool) (calls int) {
	for range 12_000 {
		c.last++
		if who := enterOn(c.Shares, c.connect(), c.last, role, kind); !who.unwelcome && hasRoom(who) {
			calls++
		} else {
			who.leave()
		}
	}
	return calls
}

func takes(bytes int64) func(*Caller) bool {
	return func(who *Caller) bool { return who.take(gone, bytes, bytes) == nil }
}

func waits(who *Caller) bool { return who.mayWait() == nil }

func TestPaymentsFreezesAndRevocationsHaveRoomWhateverOthersTake(t *testing.T) {
	t.Run("other callers", func(t *testing.T) { wantRoomBesideACrowd(t, newShares, 10_000, memory.ForParts) })
	t.Run("and all other parts", func(t *testing.T) { wantRoomBesideACrowd(t, newShares, 10_000, 0) })
	t.Run("other callers, with the least memory", func(t *testing.T) { wantRoomBesideACrowd(t, leastShares, 2000, memory.ForParts) })
	t.Run("and all other parts, with the least memory", func(t *testing.T) { wantRoomBesideACrowd(t, leastShares, 2000, 0) })
}

func wantRoomBesideACrowd(t *testing.T, shares func() *Shares, holders int, budget int64) {
	inFakeTime(t, func(t *testing.T) {
		const peak, paymentBytes = 400, 1 << 10 // the payments that wait out an election of a second
		c := &crowd{Shares: shares()}
		if feeds := c.fill(token.Holder, Stream, waits); feeds < holders {
			t.Errorf("%d feeds have room, and docs/api.md says otherwise", feeds)
		}
		c.fill(token.Gateway, Payment, takes(1000*rowBytes))
		c.fill(token.Holder, Read, func(who *Caller) bool { return takes(0)(who) && who.takePage(gone, lightPage) == nil })
		c.room.budget.Resize(budget)
		if paying := c.fill(token.Holder, Payment, takes(paymentBytes)); paying < peak {
			t.Errorf("only %d payments have room", paying)
		}
		if c.fill(token.Holder, Urgent, takes(0)) == 0 {
			t.Error("Locate has no room")
		}
		if c.fill(token.Operator, Urgent, takes(0)) == 0 {
			t.Error("an operator's command has no room")
		}
		stop := enterOn(c.Shares, c.connect(), 1<<40, token.Operator, Urgent)
		if stop.stops = true; stop.unwelcome || !takes(paymentBytes)(stop) {
			t.Error("a freeze has no room")
		}
	})
}

func TestGatewaysBurstsGetThroughBesideAFullHouse(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		sweeping(t, ss)
		(&crowd{ss, 6}).fill(token.Holder, Stream, waits)
		time.Sleep(time.Second)
		var calls sync.WaitGroup
		for id := range token.ID(6) {
			calls.Go(func() { // as one connection is read
				for i := range 4000 {
					who := enterAs(ss, id+1, token.Gateway)
					if problem := who.take(t.Context(), 0, 0); problem != nil {
						t.Errorf("payment %d: %v", i, problem)
						return
					}
					calls.Go(func() {
						time.Sleep(100 * time.Millisecond)
						who.leave()
					})
				}
			})
		}
		calls.Wait()
	})
}

func TestTwoTokensUnreadPagesKeepNoOtherWaiting(t *testing.T) {
	ss := newShares()
	for id, role := range []token.Role{token.Holder, token.Auditor} {
		for enterOn(ss, ss.uncounted(), token.ID(id+1), role, Read).takePage(gone, largestPage) == nil {
			continue
		}
	}
	if problem := enterOn(ss, ss.uncounted(), 3, token.Holder, Read).takePage(gone, api.MaxPage*PageRowBytes); problem != nil {
		t.Error(problem)
	}
}

func TestShortCallsOfHoldersLeaveRoomForBatches(t *testing.T) {
	ss := newShares()
	for id := range token.ID(100) {
		for takes(0)(enterAs(ss, id+1, token.Holder)) {
			continue
		}
	}
	if !takes(7 * api.MaxBatch * rowBytes)(enterAs(ss, 1000, token.Gateway)) {
		t.Error("they have left none")
	}
}

// sendBatch makes a call whose request arrives in parts some time apart, and that takes 20 ms to settle.
func sendBatch(ctx context.Context, ss *Shares, id token.ID, declared, bytes int64, rows int, apart time.Duration) bool {
	who := enterAs(ss, id, token.Gateway)
	defer who.leave()
	if declared < 0 {
		who.largest = largestCall
	}
	for arrived := int64(0); arrived < bytes; {
		done := who.awaitCaller()
		time.Sleep(apart)
		done()
		if arrived = min(arrived+100<<10, bytes); who.ended.Load() != nil || who.take(ctx, bodyCopies*declared, bodyCopies*arrived) != nil {
			return false
		}
	}
	if who.AdmitRows(ctx, rows) != nil {
		return false
	}
	time.Sleep(20 * time.Millisecond)
	return true
}

// fullHouse has holders wait in all the memory that the budget lends. One whose wait is ended leaves, and others take any room at once.
func fullHouse(ctx context.Context, ss *Shares) {
	var holders []*Caller
	for id := token.ID(1000); ctx.Err() == nil || len(holders) > 0; time.Sleep(sweepEvery / 2) {
		for room := true; room; id++ {
			who := enterOn(ss, ss.connect(), id, token.Holder, Stream)
			if room = waits(who); room {
				holders = append(holders, who)
			} else {
				who.leave()
				who.connection.Closed()
			}
		}
		holders = slices.DeleteFunc(holders, func(who *Caller) bool {
			ended := ctx.Err() != nil || who.ended.Load() != nil
			if ended {
				who.leave()
			}
			return ended
		})
	}
}

func TestTheLargestRequestHasRoomBesideAFullHouseAndEndsNoWait(t *testing.T) {
	for _, role := range []token.Role{token.Holder, token.Bank, token.Auditor, token.Gateway} {
		for _, shares := range []func() *Shares{newShares, leastShares} {
			inFakeTime(t, func(t *testing.T) {
				ss := shares()
				sweeping(t, ss)
				ss.room.budget.Resize(memory.ForParts / 3)
				waiting := (&crowd{ss, 1}).fill(token.Holder, Stream, waits)
				time.Sleep(time.Second)
				if problem := enterAs(ss, 1, role).take(t.Context(), 0, bodyCopies*api.MaxBatchBytes); problem != nil {
					t.Errorf("beside %d waits, the %s gets %v", waiting, role, problem)
				}
				time.Sleep(time.Minute)
				if slices.ContainsFunc(ss.room.lobby.all(), func(w *waiter) bool { return w.ended.Load() != nil }) {
					t.Errorf("the %s's request ended a wait", role)
				}
			})
		}
	}
}

// busyLedger has the replica's own work take all that it may, once holders wait in all the room that they may.
func busyLedger(ss *Shares) *rpc.Problem {
	c := &crowd{Shares: ss}
	for who := (*Caller)(nil); who == nil || waits(who); who = enterOn(ss, ss.connect(), c.last, token.Holder, Stream) {
		c.last++
	}
	work := ss.room.budget.Share(memory.Uncounted)
	work.Hold(ss.room.budget.Spare() - int64(memory.Urgent))
	defer work.Hold(0)
	return enterAs(ss, 1<<40, token.Gateway).take(gone, 0, bodyCopies*api.MaxBatchBytes)
}

func TestTheLargestRequestHasRoomWhateverTheLedgerTakes(t *testing.T) {
	if problem := busyLedger(newShares()); problem != nil {
		t.Error(problem)
	}
}

func TestKnownIssueWithAMemorySettingALargeRequestIsRefusedWhileMemoryIsShort(t *testing.T) {
	problem := busyLedger(leastShares())
	knowntest.ExpectFailure(t, problem == nil, "it gets %v", problem)
}

// justThatCall is a budget for the largest call and the flood's connections, and allLent one that waiting reads take whole.
const justThatCall, allLent = largestCall + 41*secureBytes, memory.ForParts / 3

// largestInAFlood sends five of the largest batches amid others' calls. It gives how many were turned away, and what the flood's calls held.
func largestInAFlood(t *testing.T, ss *Shares, budget, declared int64) (turnedAway int, flood int64) {
	sweeping(t, ss)
	ss.room.budget.Resize(budget)
	others, stop := context.WithCancel(t.Context())
	var busy sync.WaitGroup
	if budget == allLent {
		busy.Go(func() { fullHouse(others, ss) })
	}
	for id := range token.ID(40) {
		busy.Go(func() {
			for others.Err() == nil {
				sendBatch(others, ss, id+2, 200<<10, 200<<10, 4000, time.Millisecond)
			}
		})
	}
	time.Sleep(time.Second)
	flood = ss.room.general.Held()
	for range 5 {
		if !sendBatch(t.Context(), ss, 1, declared, api.MaxBatchBytes, api.MaxBatch, time.Millisecond) {
			turnedAway++
		}
		time.Sleep(77 * time.Millisecond)
	}
	stop()
	if busy.Wait(); ss.used() != 0 {
		t.Errorf("%d bytes stay taken", ss.used())
	}
	return turnedAway, flood
}

func TestTheLargestBatchGetsItsTurnInAFlood(t *testing.T) {
	longtest.Slow(t)
	for name, declared := range map[string]int64{"of a known length": api.MaxBatchBytes, "of an unknown length": -1} {
		for _, budget := range []int64{memory.ForParts, justThatCall + int64(memory.Caller), allLent} {
			inFakeTime(t, func(t *testing.T) {
				ss := leastShares()
				turnedAway, flood := largestInAFlood(t, ss, budget, declared)
				if budget < memory.ForParts && flood > budget-int64(memory.Caller) {
					t.Errorf("calls have %d MiB while memory is short", flood>>20)
				}
				if turnedAway > 0 {
					t.Errorf("%d tries %s were turned away; the budget is %d MiB", turnedAway, name, budget>>20)
				}
			})
		}
		inFakeTime(t, func(t *testing.T) {
			if turnedAway, _ := largestInAFlood(t, newShares(), justThatCall, declared); turnedAway > 0 {
				t.Errorf("with no memory setting, %d tries %s were turned away", turnedAway, name)
			}
		})
	}
}

func TestKnownIssueWithAMemorySettingTheLargestBatchNeedsMoreThanItsOwnRoom(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		turnedAway, _ := largestInAFlood(t, leastShares(), justThatCall, api.MaxBatchBytes)
		knowntest.ExpectFailure(t, turnedAway == 0, "%d tries of 5 were turned away", turnedAway)
	})
}

func TestSlowReadersGiveWayOnlyToCallsThatLackRoom(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		sweeping(t, ss)
		slow := enterAs(ss, 1, token.Holder)
		if !takes(bodyCopies * api.MaxBatchBytes)(slow) {
			t.Fatal("the largest call has no room")
		}
		slow.awaitCaller()
		go func() {
			for slow.ended.Load() == nil && rpc.Pause(t.Context(), sweepEvery) {
				continue
			}
			slow.leave()
		}()
		time.Sleep(2 * slowAfter)
		if start := time.Now(); !sendBatch(t.Context(), ss, 2, 1<<20, 1<<20, api.MaxBatch, time.Millisecond) || time.Since(start) > time.Second/10 || slow.ended.Load() != nil {
			t.Error("a batch that fits was held up, or displaced the slow one")
		}
		if !sendBatch(t.Context(), ss, 2, api.MaxBatchBytes, api.MaxBatchBytes, api.MaxBatch, time.Millisecond) || slow.ended.Load() == nil {
			t.Error("a slow reader keeps a large batch out")
		}
	})
}

func TestSlowUploadsDoNotDisplaceEachOther(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		sweeping(t, ss)
		minute, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var senders sync.WaitGroup
		for id := range token.ID(2) {
			senders.Go(func() {
				time.Sleep(time.Duration(id) * time.Second)
				for !sendBatch(minute, ss, id+1, api.MaxBatchBytes, api.MaxBatchBytes, api.MaxBatch, time.Second/10) {
					if minute.Err() != nil {
						t.Error("an upload of 16 s has not got through in a minute")
						return
					}
				}
			})
		}
		senders.Wait()
	})
}

func TestEveryLegalCallFitsItsLane(t *testing.T) {
	ledger, err := protoregistry.GlobalFiles.FindDescriptorByName(apiconnect.LedgerName)
	if err != nil {
		t.Fatal(err)
	}
	for methods, i := ledger.(protoreflect.ServiceDescriptor).Methods(), 0; i < methods.Len(); i++ {
		procedure := "/" + apiconnect.LedgerName + "/" + string(methods.Get(i).Name())
		if bytes := gate.SlotFor(gate.Small + 2*front.MaxHeaderBytes + bodyCopies*int64(rpc.MaxRequestBytes(procedure))); bytes > largestCall {
			t.Errorf("%s needs %d bytes", procedure, bytes)
		}
	}
	if bytes := max(api.MaxBatch*explainedRowBytes, contacts.MaxContacts*ContactBytes, api.MaxPage*(PageRowBytes+3*entry.MaxMemoBytes)); bytes > largestPage {
		t.Errorf("a page needs %d bytes", bytes)
	}
}
