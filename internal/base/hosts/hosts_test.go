package hosts

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// world is a name server and a network, on the fake clock of a synctest bubble.
type world struct {
	*book
	t *testing.T

	state   sync.Mutex
	delay   time.Duration
	answer  []string // none is an error
	lookUps atomic.Int32
	// silent addresses never answer, and unroutable ones fail at once.
	silent, unroutable string
}

type connTo struct {
	net.Conn
	address string
}

func (connTo) Close() error { return nil }

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t}
		w.book = &book{lookUp: w.serve, dial: w.reach, names: map[string]record{}}
		test(w)
		time.Sleep(time.Hour) // for the last look-up to end
	})
}

func (w *world) answers(delay time.Duration, addresses ...string) {
	synctest.Wait()
	w.state.Lock()
	defer w.state.Unlock()
	w.delay, w.answer = delay, addresses
}

func (w *world) serve(_ context.Context, host string) (found []net.IPAddr, err error) {
	w.state.Lock()
	delay, answer := w.delay, w.answer
	w.lookUps.Add(1)
	w.state.Unlock()
	if time.Sleep(delay); answer == nil {
		return nil, &net.DNSError{Err: "no such host", Name: host}
	}
	for _, ip := range answer {
		found = append(found, net.IPAddr{IP: net.ParseIP(ip)})
	}
	return found, nil
}

func (w *world) reach(ctx context.Context, protocol, address string) (net.Conn, error) {
	switch ip := netip.MustParseAddrPort(address).Addr().String(); {
	case ip == w.unroutable:
		return nil, syscall.ENETUNREACH
	case ip == w.silent && protocol == "tcp":
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return connTo{address: address}, nil
}

// dials checks how a dial with a limit of 2 s ends, and how long it takes.
func (w *world) dials(want string, took time.Duration) {
	w.t.Helper()
	began := time.Now()
	conn, err := w.connect(w.t.Context(), "tcp", "mars.test:7400", 2*time.Second)
	got, _ := conn.(connTo)
	if err != nil {
		got.address = err.Error()
	}
	if !strings.Contains(got.address, want) || time.Since(began) != took {
		w.t.Errorf("the dial gave %q after %v, and not %q after %v", got.address, time.Since(began), want, took)
	}
}

func (w *world) sendsTo(want string) {
	w.t.Helper()
	address, err := w.forDatagrams("mars.test:7402")
	got := address.String()
	if err != nil {
		got = err.Error()
	}
	if !strings.Contains(got, want) {
		w.t.Errorf("datagrams get %q, and not %q", got, want)
	}
}

func TestALookUpIsOutsideTheTimeLimitOfADial(t *testing.T) {
	inWorld(t, func(w *world) {
		w.answers(5*time.Second, "192.0.2.1")
		w.dials("192.0.2.1:7400", 5*time.Second)
	})
}

func TestALookUpOutlivesTheCallerThatBeganIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.answers(5*time.Second, "192.0.2.1")
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		_, err := w.connect(ctx, "tcp", "mars.test:7400", 0)
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "dial" || !op.Timeout() || !errors.Is(err, context.DeadlineExceeded) {
			w.t.Errorf("the dial gave %v", err)
		}
		w.dials("192.0.2.1:7400", 4*time.Second)
	})
}

func TestARememberedAddressServesWhileTheNameServerIsSlowOrFails(t *testing.T) {
	for _, later := range [][]string{{"192.0.2.1"}, nil} {
		inWorld(t, func(w *world) {
			w.answers(0, "192.0.2.1")
			w.dials("192.0.2.1:7400", 0)
			w.answers(5*time.Second, later...)
			for range 3 {
				time.Sleep(time.Minute)
				w.dials("192.0.2.1:7400", promptAnswer)
				w.dials("192.0.2.1:7400", 0)
				w.sendsTo("192.0.2.1:7402")
			}
			if n := w.lookUps.Load(); n != 4 {
				w.t.Errorf("%d look-ups", n)
			}
		})
	}
}

func TestARepointedNameIsFollowed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.answers(0, "192.0.2.1")
		w.dials("192.0.2.1:7400", 0)

		w.answers(time.Millisecond, "192.0.2.2")
		time.Sleep(dialAge)
		w.dials("192.0.2.2:7400", time.Millisecond)

		w.answers(5*time.Second, "192.0.2.3")
		time.Sleep(dialAge)
		w.dials("192.0.2.2:7400", promptAnswer)
		time.Sleep(5 * time.Second)
		w.dials("192.0.2.3:7400", 0)

		w.answers(time.Millisecond, "192.0.2.4")
		time.Sleep(datagramAge)
		w.sendsTo("192.0.2.3:7402")
		time.Sleep(time.Second)
		w.sendsTo("192.0.2.4:7402")
	})
}

func TestANameThatBeginsToResolveIsSoonFound(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sendsTo("still being looked up")
		w.dials("no such host", 0)
		w.sendsTo("no such host")
		w.answers(0, "192.0.2.1")
		time.Sleep(dialAge)
		w.sendsTo("no such host")
		synctest.Wait()
		w.sendsTo("192.0.2.1:7402")
	})
}

func TestADialTriesEveryAddress(t *testing.T) {
	inWorld(t, func(w *world) {
		w.silent, w.unroutable = "192.0.2.1", "2001:db8::1"
		w.answers(0, "2001:db8::1", "192.0.2.1", "192.0.2.2")
		w.dials("192.0.2.2:7400", nextAddressAfter)
		w.answers(0, "2001:db8::1", "192.0.2.1")
		time.Sleep(dialAge)
		w.dials("unreachable", 2*time.Second)
	})
}

func TestANameWithBothKindsOfAddressGivesOneThatHasARoute(t *testing.T) {
	for unroutable, want := range map[string]string{"": "127.0.0.1:7402", "::1": "127.0.0.1:7402", "127.0.0.1": "[::1]:7402"} {
		inWorld(t, func(w *world) {
			w.unroutable = unroutable
			w.answers(0, "::1", "127.0.0.1")
			w.sendsTo("still being looked up")
			synctest.Wait()
			w.sendsTo(want)
		})
	}
}

func TestAHostNameIsLookedUp(t *testing.T) {
	if err := Await(t.Context(), "localhost:7402"); err != nil {
		t.Fatal(err)
	}
	if address, err := ForDatagrams("localhost:7402"); err != nil || !address.Addr().IsLoopback() || address.Port() != 7402 {
		t.Error(address, err)
	}
}

// Go's resolver gives the IPv6 addresses alone, and no error, if only the query for IPv4 has failed.
func TestAnAnswerWithNoRouteReplacesNoAddressThatHasOne(t *testing.T) {
	inWorld(t, func(w *world) {
		w.unroutable = "2001:db8::1"
		w.answers(0, "2001:db8::1", "192.0.2.1")
		w.dials("192.0.2.1:7400", 0)
		w.answers(0, "2001:db8::1")
		time.Sleep(dialAge)
		w.dials("192.0.2.1:7400", 0)
		w.sendsTo("192.0.2.1:7402")
	})
}

func TestARouteThatReturnsIsUsedWhileTheNameServerFails(t *testing.T) {
	inWorld(t, func(w *world) {
		w.unroutable = "192.0.2.1"
		w.answers(0, "192.0.2.1")
		w.dials("unreachable", 0)
		w.sendsTo("unreachable")
		w.answers(0)
		w.unroutable = ""
		time.Sleep(dialAge)
		w.dials("192.0.2.1:7400", 0)
		w.sendsTo("192.0.2.1:7402")
	})
}

func TestAQuickQuestionWaitsOnlyForFirstLookUpsAndNotForLong(t *testing.T) {
	for delay, want := range map[time.Duration]time.Duration{5 * time.Second: 5 * time.Second, 20 * time.Second: firstAnswer} {
		inWorld(t, func(w *world) {
			w.answers(delay)
			for _, want := range []time.Duration{want, 0, 0, 0} {
				began := time.Now()
				if w.awaitFirst(w.t.Context(), []string{"mars.test:7400", "192.0.2.1:7400", "ceres.test:7400"}); time.Since(began) != want {
					w.t.Errorf("with look-ups of %v it waited %v, and not %v", delay, time.Since(began), want)
				}
				time.Sleep(10 * time.Second)
			}
		})
	}
}
