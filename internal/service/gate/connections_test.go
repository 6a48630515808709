package gate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/memory"
)

// hall has room for so many connections of one byte, and lists those that it closes.
type hall struct {
	*Connections
	closed []string
}

func newHall(size int) *hall { return &hall{Connections: NewConnections(nil, size)} }

func (h *hall) open(name string) *Connection {
	c := h.New(func() { h.closed = append(h.closed, name) })
	c.Open(1)
	return c
}

func (h *hall) idleFor(name string, owner Owner) {
	c := h.open(name)
	c.Begin(Reading)
	c.End(owner)
}

func (h *hall) want(t *testing.T, closed ...string) {
	if t.Helper(); !slices.Equal(h.closed, closed) {
		t.Errorf("%v were closed, want %v", h.closed, closed)
	}
}

func TestWhoeverHasTooManyIdleLosesThemFirst(t *testing.T) {
	h := newHall(6)
	h.idleFor("modest", Owner{1, 2})
	h.open("busy").Begin(Reading)
	for _, name := range []string{"a", "b", "c", "d"} {
		h.idleFor(name, Owner{2, 2})
	}
	h.idleFor("new", Owner{3, 2})
	h.idleFor("newer", Owner{4, 2})
	h.want(t, "c", "d")
}

func TestNoConnectionIsClosedBeforeItCanBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := newHall(3), time.Now()
		h.idleFor("known", Owner{1, 1})
		h.open("first")
		h.open("second")
		if h.open("third"); time.Since(start) < youngFor {
			t.Errorf("a new one had only %v", time.Since(start))
		}
		h.want(t, "first")
	})
}

func TestOnlyTheFewStrangersThatAskedLastAreSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(200)
		monitor, page, earlier := h.open("monitor"), h.open("page"), h.open("earlier")
		h.open("silent")
		h.idleFor("known", Owner{1, 1})
		for range 195 {
			h.open("busy").Begin(Commanding)
		}
		for _, c := range []*Connection{earlier, page, monitor} {
			time.Sleep(youngFor)
			c.Ask()
		}
		start := time.Now()
		for range 3 {
			h.open("new").Begin(Commanding)
		}
		if h.want(t, "earlier", "silent", "known"); time.Since(start) > 0 {
			t.Errorf("new connections waited %v", time.Since(start))
		}
	})
}

func TestBusyConnectionsLeaveRoomForEveryOtherUse(t *testing.T) {
	h, busy := newHall(100), Use(0)
	for _, use := range []Use{Reading, Writing, Locating, Commanding} {
		for ; busy < use; busy++ {
			if c := h.open(""); !c.Begin(use) || c.Wait() != (busy < waiting) || busy >= growing && c.Grow(h.least) {
				t.Fatalf("use %d has too little room, or call %d may wait or grow wrongly", use, busy)
			}
		}
		if use == Commanding {
			break
		}
		extra := h.open("")
		if extra.Begin(use) {
			t.Errorf("use %d has too much room", use)
		}
		extra.Closed()
		extra.End(Owner{})
	}
}

func TestAnOwnerKeepsOnlySoManyIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(10)
		for _, name := range []string{"a", "b", "c"} {
			h.idleFor(name, Owner{7, 1})
		}
		h.Trim()
		h.want(t)
		if time.Sleep(idleGrace); !slices.Equal(h.Trim(), []uint64{7, 7}) {
			t.Error("they were not counted")
		}
		h.want(t, "c", "b")
	})
}

func TestAmongEqualsTheLongestIdleIsClosed(t *testing.T) {
	h := newHall(26)
	for i := range 29 {
		h.idleFor(string(rune('a'+i)), Owner{uint64(i + 1), 1})
	}
	h.want(t, "a", "b", "c")
}

func TestIdleConnectionsGiveTheirMemoryBack(t *testing.T) {
	budget := memory.New(0)
	h := &hall{Connections: NewConnections(budget, 10*FewIdle)}
	for range 2 * FewIdle {
		h.idleFor("", Owner{1, 2 * FewIdle})
	}
	budget.Resize(0)
	if h.Trim(); h.Used() != FewIdle {
		t.Errorf("%d are open", h.Used())
	}
	if !h.open("new").Begin(Writing) || h.Used() != FewIdle {
		t.Errorf("a new caller has no room, or makes it %d", h.Used())
	}
}

func TestKnownIssueAFloodWithNoTokenCutsAPayerOnASlowLine(t *testing.T) {
	const room = 200
	outlasts := func(flood int) (open bool) {
		synctest.Test(t, func(*testing.T) {
			h := newHall(room)
			h.open("payer")
			time.Sleep(1500 * time.Millisecond) // its handshake and its token are still on their way
			for range flood {
				h.open("flood").Ask()
			}
			open = !slices.Contains(h.closed, "payer")
		})
		return open
	}
	if !outlasts(room - 1) {
		t.Fatal("the payer was cut while there was room")
	}
	knowntest.ExpectFailure(t, outlasts(room), "the payer is cut before it can show its token")
}
