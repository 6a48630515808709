package service

import (
	"container/list"
	"net/http"
	"strings"
	"sync"
)

// net/http holds back a short answer until its handler has returned, and then keeps the call's goroutine for as long as
// the caller has no room for it. No call is charged for that, and an HTTP/2 connection can have thousands.

// maxUnsent is for all connections together, and takes about 80 MiB. One connection can't pass it alone.
const maxUnsent = http2Streams

// unsentAnswers lists the answers that wait for their callers.
type unsentAnswers struct {
	mu sync.Mutex
	// oldestFirst has the *connection of each.
	oldestFirst list.List
}

// boundUnsent sends each HTTP/2 answer itself while goroutines pile up, and so knows which still wait.
// It doesn't at other times, since that costs a frame and the answer's Content-Length.
func (ss *shares) boundUnsent(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		if r.ProtoMajor == 1 || isGRPC(w.Header()) || !ss.piledUp() {
			return
		}
		place, stalest := ss.unsent.add(r.Context().Value(connectionKey{}).(*connection))
		defer ss.unsent.remove(place)
		if stalest != nil {
			stalest.socket.Close()
		}
		_ = http.NewResponseController(w).Flush() // a caller that has gone needs no answer
	})
}

// isGRPC reports whether an answer is gRPC's or gRPC-Web's. Its messages were sent during the call, and the rest needs no room.
func isGRPC(answer http.Header) bool {
	return strings.HasPrefix(answer.Get("Content-Type"), "application/grpc")
}

// add lists an answer. If that is one too many, it forgets all of the connection that has waited longest, and gives that to close.
func (u *unsentAnswers) add(c *connection) (place *list.Element, stalest *connection) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if place = u.oldestFirst.PushBack(c); u.oldestFirst.Len() <= maxUnsent {
		return place, nil
	}
	stalest = u.oldestFirst.Front().Value.(*connection)
	for e := u.oldestFirst.Front(); e != nil; {
		this := e
		if e = e.Next(); this.Value == stalest {
			u.oldestFirst.Remove(this)
		}
	}
	return place, stalest
}

// remove does nothing to an answer that has been forgotten.
func (u *unsentAnswers) remove(place *list.Element) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.oldestFirst.Remove(place)
}
