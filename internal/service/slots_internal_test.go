package service

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/gate"
	"meridian.example/meridian/internal/service/rpc"
)

func newShares() *shares { return sharesOf(newRoom(0, 1<<20, 3)) }

// inFakeTime runs f on a clock that needs no waiting for.
func inFakeTime(t *testing.T, f func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(processStart) + time.Second) // it starts in the past
		f(t)
	})
}

func (ss *shares) connect() *connection {
	return &connection{Connection: ss.room.connections.Open(func() {}, http1Stranger, plainConnection)}
}

func (ss *shares) uncounted() *connection {
	c := ss.connect()
	c.Closed()
	return c
}

func requestOn(c *connection, path string) *http.Request {
	return httptest.NewRequestWithContext(context.WithValue(context.Background(), connectionKey{}, c), http.MethodGet, path, nil)
}

// enterAs starts a write on a connection that is not counted.
func enterAs(ss *shares, id token.ID, role token.Role) *caller {
	return enterOn(ss, ss.uncounted(), id, role, classPayment)
}

func enterOn(ss *shares, on *connection, id token.ID, role token.Role, kind class) *caller {
	who := &caller{Claims: &token.Claims{ID: id, Role: role}, shares: ss, class: kind, connection: on, response: http.Header{}}
	who.enter()
	return who
}

// sweeping tends the lanes until the test ends.
func sweeping(t *testing.T, ss *shares, short memory.Short) {
	go func() {
		for rpc.Pause(t.Context(), sweepEvery) {
			ss.tendLanes(short)
		}
	}()
}

// crowd makes calls that never end, each with a token and a connection of its own. None waits in line.
type crowd struct {
	*shares
	last token.ID
}

var gone = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// fill makes 10,000 calls, and counts those that have room. The others leave, and keep their connections open.
func (c *crowd) fill(role token.Role, kind class, hasRoom func(*caller) bool) (calls int) {
	for range 10_000 {
		c.last++
		if who := enterOn(c.shares, c.connect(), c.last, role, kind); !who.unwelcome && hasRoom(who) {
			calls++
		} else {
			who.leave()
		}
	}
	return calls
}

func takes(bytes int64) func(*caller) bool {
	return func(who *caller) bool { return who.take(gone, bytes, bytes) == nil }
}

func waits(who *caller) bool { return takes(0)(who) && who.mayWait() }

func TestPaymentsFreezesAndRevocationsHaveRoomWhateverOthersTake(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		const peak, paymentBytes = 400, 1 << 10 // the payments that wait out an election of a second
		c := &crowd{shares: newShares()}
		if feeds := c.fill(token.Holder, classStream, waits); feeds != 3200 {
			t.Errorf("%d feeds have room, and docs/api.md says otherwise", feeds)
		}
		c.fill(token.Gateway, classPayment, takes(1000*rowBytes))
		c.fill(token.Holder, classRead, func(who *caller) bool { return takes(0)(who) && who.takePage(gone, lightPage) == nil })
		if paying := c.fill(token.Holder, classPayment, takes(paymentBytes)); paying < peak {
			t.Errorf("only %d payments have room", paying)
		}
		if c.fill(token.Holder, classUrgent, takes(0)) == 0 {
			t.Error("Locate has no room")
		}
		if c.fill(token.Operator, classUrgent, takes(0)) == 0 {
			t.Error("an operator's command has no room")
		}
		stop := enterOn(c.shares, c.connect(), 1<<40, token.Operator, classUrgent)
		if stop.stops = true; stop.unwelcome || !takes(paymentBytes)(stop) {
			t.Error("a freeze has no room")
		}
	})
}

func TestAFewHoldersLeaveTheOthersRoomToWait(t *testing.T) {
	for name, known := range map[string]int64{"in the lane": plainConnection, "among the connections": plainConnection + tlsExtra + http2Extra} {
		ss := newShares()
		begins := func(id token.ID) bool {
			who := enterOn(ss, &connection{Connection: ss.room.connections.Open(func() {}, http2Stranger, known)}, id, token.Holder, classStream)
			if !who.unwelcome && waits(who) {
				return true
			}
			who.leave()
			return false
		}
		for id := range token.ID(100) {
			for begins(id + 1) {
				continue
			}
		}
		for id := range token.ID(500) {
			if !begins(id + 1000) {
				t.Fatalf("only %d others have room %s", id, name)
			}
		}
	}
}

func TestWaitingReadsAreEndedWhileMemoryIsFarOver(t *testing.T) {
	ss := newShares()
	var gateways, holders []*caller
	for i := range token.ID(1500) {
		gateways = append(gateways, enterOn(ss, ss.uncounted(), 1, token.Gateway, classStream))
		holders = append(holders, enterOn(ss, ss.uncounted(), i+2, token.Holder, classStream))
		if !waits(gateways[i]) || !waits(holders[i]) {
			t.Fatal("a read has no room")
		}
	}
	shed := func(sweeps int) {
		ended := func(who *caller) bool {
			if who.ended.Load() != nil {
				who.leave()
			}
			return who.ended.Load() != nil
		}
		for range sweeps {
			ss.shedWaiting()
			gateways, holders = slices.DeleteFunc(gateways, ended), slices.DeleteFunc(holders, ended)
		}
	}
	if shed(1); len(gateways) != 1440 || len(holders) != 1500 {
		t.Errorf("one sweep left %d of the gateway's, and %d of the holders'", len(gateways), len(holders))
	}
	if shed(300); len(gateways) > 16 || len(gateways)+len(holders) != 400 {
		t.Errorf("in the end %d of the gateway's are left, and %d of the holders'", len(gateways), len(holders))
	}
}

func TestGatewaysBurstsHaveRoomAndLeaveSomeForFeeds(t *testing.T) {
	ss, calls := newShares(), 0
	for id := range token.ID(6) {
		for takes(0)(enterAs(ss, id+1, token.Gateway)) {
			calls++
		}
	}
	if feeds := (&crowd{ss, 6}).fill(token.Holder, classStream, waits); calls < 7000 || feeds < 1600 {
		t.Errorf("%d payments have room, and %d feeds", calls, feeds)
	}
}

func TestTwoTokensUnreadPagesKeepNoOtherWaiting(t *testing.T) {
	ss := newShares()
	for id, role := range []token.Role{token.Holder, token.Auditor} {
		for enterOn(ss, ss.uncounted(), token.ID(id+1), role, classRead).takePage(gone, largestPage) == nil {
			continue
		}
	}
	if problem := enterOn(ss, ss.uncounted(), 3, token.Holder, classRead).takePage(gone, api.MaxPage*pageRowBytes); problem != nil {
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
func sendBatch(ctx context.Context, ss *shares, id token.ID, declared, bytes int64, rows int, apart time.Duration) bool {
	who := enterAs(ss, id, token.Gateway)
	defer who.leave()
	if declared < 0 {
		who.largest = largestCall
	}
	for arrived := int64(0); arrived < bytes; {
		who.upload.begin()
		time.Sleep(apart)
		who.upload.end()
		if arrived = min(arrived+100<<10, bytes); who.ended.Load() != nil || who.take(ctx, bodyCopies*declared, bodyCopies*arrived) != nil {
			return false
		}
	}
	if admitRows(context.WithValue(ctx, callerKey{}, who), rows) != nil {
		return false
	}
	time.Sleep(20 * time.Millisecond)
	return true
}

func TestTheLargestBatchGetsItsTurnInAFlood(t *testing.T) {
	for name, declared := range map[string]int64{"of a known length": api.MaxBatchBytes, "of an unknown length": -1} {
		for _, short := range []bool{false, true} {
			inFakeTime(t, func(t *testing.T) {
				ss := newShares()
				sweeping(t, ss, func() bool { return short })
				others, stop := context.WithCancel(t.Context())
				var busy sync.WaitGroup
				for id := range token.ID(40) {
					busy.Go(func() {
						for others.Err() == nil {
							sendBatch(others, ss, id+2, 200<<10, 200<<10, 4000, time.Millisecond)
						}
					})
				}
				time.Sleep(time.Second)
				if used := ss.room.general.Used(); short && used > ss.room.general.Size()*5/8 {
					t.Errorf("calls have %d MiB while memory is short", used>>20)
				}
				for try := range 5 {
					if !sendBatch(t.Context(), ss, 1, declared, api.MaxBatchBytes, api.MaxBatch, time.Millisecond) {
						t.Errorf("try %d %s was turned away; memory is short: %v", try, name, short)
					}
					time.Sleep(77 * time.Millisecond)
				}
				stop()
				if busy.Wait(); ss.room.used() != 0 {
					t.Errorf("%d bytes stay taken", ss.room.used())
				}
			})
		}
	}
}

func TestSlowReadersGiveWayOnlyToCallsThatLackRoom(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		sweeping(t, ss, nil)
		slow := enterAs(ss, 1, token.Holder)
		if !takes(bodyCopies * api.MaxBatchBytes)(slow) {
			t.Fatal("the largest call has no room")
		}
		slow.download.begin()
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
		sweeping(t, ss, nil)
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
	for procedure := range accessByProcedure {
		if bytes := gate.SlotFor(gate.Small + 2*maxHeader + bodyCopies*int64(rpc.MaxRequestBytes(procedure))); bytes > largestCall {
			t.Errorf("%s needs %d bytes", procedure, bytes)
		}
	}
	if bytes := max(api.MaxBatch*explainedRowBytes, contacts.MaxContacts*contactBytes, api.MaxPage*(pageRowBytes+3*entry.MaxMemoBytes)); bytes > largestPage {
		t.Errorf("a page needs %d bytes", bytes)
	}
}
