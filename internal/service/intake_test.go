package service

import (
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/token"
)

type readySocket struct{ net.Conn }

func (readySocket) Read(p []byte) (int, error) { return len(p), nil }

// It replaces a variable of the package, so it must not be parallel.
func TestAConnectionThatIsTurnedAwayIsNotReadWhileItsAnswersPileUp(t *testing.T) {
	var running atomic.Int64
	goroutines = func() int { return int(running.Load()) }
	defer func() { goroutines = runtime.NumGoroutine }()
	inFakeTime(t, func(t *testing.T) {
		ss := newShares()
		socket := &pacedSocket{Conn: readySocket{}, shares: ss}
		read := func(want time.Duration, when string) {
			t.Helper()
			start := time.Now()
			if _, _ = socket.Read(nil); time.Since(start) != want {
				t.Errorf("%s, a read waited %v", when, time.Since(start))
			}
		}
		running.Store(20_000)
		read(0, "with none of its own calls turned away")

		who, request := enterAs(ss, 1, token.Gateway), httptest.NewRequest(http.MethodPost, "/", nil)
		who.connection.socket, who.overloaded, request.ProtoMajor = socket, true, 2
		who.beforeRejection(request, &upload{who: who})
		who.leave()
		read(maxReadPause, "beside a pile")
		time.AfterFunc(readPoll/2, func() { running.Store(maxUncharged) })
		read(readPoll, "as the pile went")
		running.Store(20_000)
		time.Sleep(turnedAwayFor)
		read(0, "later")
	})
}

// It replaces a variable of the package, so it must not be parallel.
func TestCallsThatNeedNoTokenAreNoPile(t *testing.T) {
	goroutines = func() int { return maxUncharged + 1 }
	defer func() { goroutines = runtime.NumGoroutine }()
	s := &service{shares: newShares()}
	during := true
	s.withinMemory(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { during = s.shares.piledUp() })).
		ServeHTTP(httptest.NewRecorder(), requestOn(new(connection), "/metrics"))
	if after := s.shares.piledUp(); during || !after {
		t.Errorf("there is a pile during the call: %t; after it: %t", during, after)
	}
}
