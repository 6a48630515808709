package gate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// hall has room for so many connections of one byte, and lists those that it closes.
type hall struct {
	*Connections
	closed []string
}

func newHall(size int) *hall {
	return &hall{Connections: NewConnections(int64(size), int64(size), size, Owner{Idle: size})}
}

func (h *hall) open(name string, stranger int64) *Connection {
	return h.Open(func() { h.closed = append(h.closed, name) }, stranger, 1)
}

func (h *hall) idleFor(name string, owner Owner) {
	c := h.open(name, 1)
	c.Begin(Reading)
	c.End(owner)
}

func (h *hall) want(t *testing.T, closed ...string) {
	if t.Helper(); !slices.Equal(h.closed, closed) {
		t.Errorf("%v were closed, want %v", h.closed, closed)
	}
}

func TestWhoeverHasMostIdleLosesTheOldest(t *testing.T) {
	h := newHall(6)
	h.idleFor("modest", Owner{1, 10})
	h.open("busy", 1).Begin(Reading)
	for _, name := range []string{"a", "b", "c", "d"} {
		h.idleFor(name, Owner{2, 10})
	}
	h.idleFor("new", Owner{3, 10})
	h.idleFor("newer", Owner{4, 10})
	h.want(t, "a", "b")
}

func TestNoConnectionIsClosedBeforeItCanBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := newHall(8), time.Now()
		h.open("first", 4)
		h.open("second", 4)
		if h.open("third", 4); time.Since(start) < youngFor {
			t.Errorf("a new one had only %v", time.Since(start))
		}
		h.want(t, "first")
	})
}

func TestAGoodTokenMakesAConnectionSmall(t *testing.T) {
	h := newHall(8)
	for range 5 {
		h.open("known", 4).Begin(Writing)
	}
	h.want(t)
}

func TestBusyConnectionsLeaveRoomForEveryOtherUse(t *testing.T) {
	h := newHall(100)
	for use, want := range [uses]int{Reading: 80, Writing: 10, Locating: 5, Commanding: 5} {
		for i := range want {
			if c := h.open("", 1); !c.Begin(Use(use)) || c.MayWait() != (Use(use) == Reading && i < waitingLimit) {
				t.Fatalf("use %d has too little room, or call %d may wait or not wrongly", use, i)
			}
		}
		if Use(use) == Commanding {
			break
		}
		extra := h.open("", 1)
		if extra.Begin(Use(use)) {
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
		h.Trim(false)
		h.want(t)
		if time.Sleep(idleGrace); h.Trim(false)[7] != 2 {
			t.Error("they were not counted")
		}
		h.want(t, "a", "b")
	})
}

func TestAmongEqualsTheLongestIdleIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHall(26)
		for i := range 29 {
			h.idleFor(string(rune('a'+i)), Owner{uint64(i + 1), 1})
			time.Sleep(time.Second)
		}
		h.want(t, "a", "b", "c")
	})
}

func TestStrangersHaveOnlyTheirPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hall{Connections: NewConnections(100, 8, 100, Owner{Idle: 100})}
		for range 20 {
			h.idleFor("known", Owner{1, 100})
		}
		for _, name := range []string{"a", "b", "c", "d"} {
			h.open(name, 4)
		}
		h.want(t, "a", "b")
	})
}

func TestIdleConnectionsGiveMemoryBackWhileItIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hall{Connections: NewConnections(100, 8, 100, Owner{Idle: 100})}
		h.open("busy", 1).Begin(Reading)
		for _, name := range []string{"a", "b", "c", "d"} {
			h.idleFor(name, Owner{1, 100})
		}
		h.Trim(true)
		time.Sleep(idleGrace)
		h.Trim(false)
		h.want(t)
		h.Trim(true)
		h.want(t, "a", "b")
		h.idleFor("e", Owner{1, 100})
		h.idleFor("f", Owner{1, 100})
		h.want(t, "a", "b", "c")
	})
}
