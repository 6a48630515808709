package admission

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/watch"
	"meridian.example/meridian/internal/service/gate"
)

func TestAFewHoldersLeaveTheOthersRoomToWait(t *testing.T) {
	for name, connect := range map[string]func(*Shares) *gate.Connection{"in the lobby": (*Shares).uncounted, "among the connections": (*Shares).connect} {
		ss := newShares()
		begins := func(id token.ID) bool {
			who := enterOn(ss, connect(ss), id, token.Holder, Stream)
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
		for id := range token.ID(4000) {
			if !begins(id + 1000) {
				t.Fatalf("only %d others have room %s", id, name)
			}
		}
	}
}

func TestThirteenGiBHaveRoomForAHundredThousandHoldersWithTLS(t *testing.T) {
	ss := New(memory.New(13<<30-network.LeastMemory), 524_288, 3) // the files that the systemd unit allows
	for id := range token.ID(100_000) {
		if !waits(enterOn(ss, ss.connect(), id+1, token.Holder, Stream)) {
			t.Fatalf("only %d have room", id)
		}
	}
}

func TestNoNewcomerTakesThePlaceOfAHolderBetweenTwoCalls(t *testing.T) {
	for _, connect := range []func(*Shares) *gate.Connection{(*Shares).uncounted, (*Shares).connect} {
		ss := newShares()
		own := connect(ss)
		first := enterOn(ss, own, 1, token.Holder, Read)
		waits(first)
		first.leave()
		for id := token.ID(2); waits(enterOn(ss, connect(ss), id, token.Holder, Read)); id++ {
			continue
		}
		if !waits(enterOn(ss, own, 1, token.Holder, Read)) {
			t.Error("it has lost its place")
		}
	}
}

func TestWaitingReadsAreEndedWhileMemoryIsFarOver(t *testing.T) {
	ss := newShares()
	var gateways, holders []*Caller
	for i := range token.ID(3000) {
		gateways = append(gateways, enterOn(ss, ss.uncounted(), 1, token.Gateway, Stream))
		holders = append(holders, enterOn(ss, ss.uncounted(), i+2, token.Holder, Stream))
		if !waits(gateways[i]) || !waits(holders[i]) {
			t.Fatal("a read has no room")
		}
	}
	ss.room.budget.Resize(-memory.ForCallers)
	shed := func(sweeps int) {
		ended := func(who *Caller) bool {
			if who.ended.Load() != nil {
				who.leave()
			}
			return who.ended.Load() != nil
		}
		for range sweeps {
			ss.room.lobby.shed()
			gateways, holders = slices.DeleteFunc(gateways, ended), slices.DeleteFunc(holders, ended)
		}
	}
	if shed(1); len(gateways) != 2880 || len(holders) != 3000 {
		t.Errorf("one sweep left %d of the gateway's, and %d of the holders'", len(gateways), len(holders))
	}
	if shed(300); len(gateways) > fewPlaces || ss.room.lobby.share.Held() <= memory.Waiting.Least-placeBytes || ss.room.lobby.share.Held() > memory.Waiting.Least {
		t.Errorf("in the end %d of the gateway's are left, and %d of the holders'", len(gateways), len(holders))
	}
}

// asleep has a read of a topic wait. Each look after the first calls run, until its wait is over.
func asleep(ss *Shares, index *watch.Index, id token.ID, role token.Role, topic watch.Topic, run func()) {
	who, first := enterOn(ss, ss.uncounted(), id, role, Read), true
	until := time.Now().Add(api.MaxWait)
	go waitFor(who, index, topic, func() bool {
		if !first && time.Now().Before(until) {
			run()
		}
		first = false
		return false
	})
	synctest.Wait()
}

func waitFor(who *Caller, index *watch.Index, topic watch.Topic, look func() (done bool)) {
	who.Expires = time.Now().Add(time.Hour)
	_ = who.AwaitNews(context.Background(), index, time.Now, api.MaxWait, &topic, func() (bool, error) { return look(), nil }) // the tests count looks
}

// putToSleep has a read wait for news of a topic, and then send its answer.
func putToSleep(who *Caller, index *watch.Index, topic watch.Topic, send func()) {
	go func() {
		defer who.leave()
		looks := 0
		waitFor(who, index, topic, func() bool { looks++; return looks > 1 })
		send()
	}()
	synctest.Wait()
}

func TestOnlyTheReadsOfAChangedAccountRun(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss, index := newShares(), new(watch.Index)
		var runs [100]atomic.Int64
		for i := range runs {
			asleep(ss, index, token.ID(i+1), token.Holder, watch.Topic(i), func() { runs[i].Add(1) })
		}
		for range 1000 {
			index.Changed(watch.Anything)
			index.Changed(7)
			time.Sleep(time.Millisecond)
		}
		for i := range runs {
			if got := runs[i].Load(); i != 7 && got != 0 || i == 7 && (got < 150 || got > int64(time.Second/minSleep)) {
				t.Errorf("read %d ran %d times", i, got)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestOtherTokensWokenReadsHoldUpNoHoldersNews(t *testing.T) {
	for name, c := range map[string]struct {
		reads, tokens int
		each, limit   time.Duration
	}{
		"a gateway's many": {5000, 1, time.Millisecond, 0},
		"stuck holders'":   {100, 100, 20 * time.Second, longLook},
	} {
		inFakeTime(t, func(t *testing.T) {
			ss, index := newShares(), new(watch.Index)
			for i := range c.reads {
				asleep(ss, index, token.ID(i%c.tokens+2), token.Gateway, 1, func() { time.Sleep(c.each) })
			}
			var heard atomic.Bool
			asleep(ss, index, 1, token.Holder, 2, func() { heard.Store(true) })
			time.Sleep(time.Second)
			index.Changed(1)
			index.Changed(2)
			time.Sleep(c.limit)
			if synctest.Wait(); !heard.Load() {
				t.Errorf("%s reads hold it up", name)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAConnectionThatIsNotReadHoldsUpOnlyItsOwnReads(t *testing.T) {
	for _, role := range []token.Role{token.Gateway, token.Holder} {
		inFakeTime(t, func(t *testing.T) {
			const feeds = 100
			ss, index := newShares(), new(watch.Index)
			paused, readAgain := ss.uncounted(), make(chan struct{})
			var begun, heard atomic.Int64
			var who *Caller
			for range feeds {
				feed := enterOn(ss, paused, 1, role, Read)
				putToSleep(feed, index, 1, func() {
					defer feed.awaitCaller()()
					begun.Add(1)
					<-readAgain
				})
				who = feed
			}
			asleep(ss, index, 1, role, 2, func() { heard.Add(1) })
			for _, topic := range []watch.Topic{1, 2} {
				time.Sleep(time.Second)
				index.Changed(topic)
			}
			if synctest.Wait(); heard.Load() != 1 || begun.Load() > int64(2*who.share.limits.awake) {
				t.Errorf("a %s's other read ran %d times, and %d reads are stuck", role, heard.Load(), begun.Load())
			}
			close(readAgain)
			if synctest.Wait(); begun.Load() != feeds {
				t.Errorf("once the connection was read again, %d of a %s's feeds had run", begun.Load(), role)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAPoolThatIsNotReadKeepsFewSlots(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		const pool, each = 32, 50
		ss, index, readAgain := newShares(), new(watch.Index), make(chan struct{})
		var begun, heard atomic.Int64
		for range pool {
			paused := ss.uncounted()
			for range each {
				feed := enterOn(ss, paused, 1, token.Gateway, Read)
				putToSleep(feed, index, 1, func() {
					defer feed.awaitCaller()()
					begun.Add(1)
					<-readAgain
				})
			}
		}
		healthy := ss.uncounted()
		for range each {
			putToSleep(enterOn(ss, healthy, 1, token.Gateway, Read), index, 2, func() { heard.Add(1) })
		}
		for _, topic := range []watch.Topic{1, 2} {
			time.Sleep(5 * time.Second)
			index.Changed(topic)
		}
		if synctest.Wait(); heard.Load() != each || begun.Load() > int64(pool+2*ss.staff.awake) {
			t.Errorf("%d healthy reads ran, and %d reads are stuck", heard.Load(), begun.Load())
		}
		close(readAgain)
		if synctest.Wait(); begun.Load() != pool*each {
			t.Errorf("once the pool was read again, %d feeds had run", begun.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestReadsThatAnyCommandWakesAreRationed(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		ss, index := newShares(), new(watch.Index)
		var many, one atomic.Int64
		for range 2000 {
			asleep(ss, index, 1, token.Gateway, watch.Anything, func() { many.Add(1) })
		}
		asleep(ss, index, 2, token.Auditor, watch.Anything, func() { one.Add(1) })
		for range 10_000 {
			index.Changed(watch.Anything)
			time.Sleep(time.Millisecond)
		}
		if many.Load() > 25_000 || one.Load() < 1000 {
			t.Errorf("in 10 s a gateway's ran %d times, and another token's one %d times", many.Load(), one.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestFeedsThatAlwaysHaveNewsLeaveTheOthersOnTheirConnectionATurn(t *testing.T) {
	for _, role := range []token.Role{token.Gateway, token.Holder} {
		inFakeTime(t, func(t *testing.T) {
			ss, index, end := newShares(), new(watch.Index), time.Now().Add(time.Minute)
			channel := ss.uncounted()
			for range ss.staff.awake {
				feed := enterOn(ss, channel, 1, role, Stream)
				putToSleep(feed, index, 1, func() {
					for time.Now().Before(end) {
						time.Sleep(10 * time.Millisecond) // for its caller to take a page
						waitFor(feed, index, 1, func() bool { return true })
					}
				})
			}
			var heard atomic.Bool
			putToSleep(enterOn(ss, channel, 1, role, Read), index, 2, func() { heard.Store(true) })
			for _, topic := range []watch.Topic{1, 2} {
				index.Changed(topic)
				time.Sleep(time.Second)
			}
			if !heard.Load() {
				t.Errorf("a %s's other read has not had its news", role)
			}
			time.Sleep(2 * time.Minute)
		})
	}
}
