package service

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
)

// watchedAnswer notes the largest buffer that was out of its pool during a write that may wait.
type watchedAnswer struct {
	*httptest.ResponseRecorder
	borrowed, pinned int
}

func (a *watchedAnswer) Write(p []byte) (int, error) {
	if len(p) > shortAnswer {
		a.pinned = max(a.pinned, a.borrowed, cap(p))
	}
	return a.ResponseRecorder.Write(p)
}

func TestASmallAnswerWaitsWithNoLargeBuffer(t *testing.T) {
	const size = 6000
	for name, messages := range map[string]byte{"an answer": 1, "a stream": 3} {
		out, pooled := &watchedAnswer{ResponseRecorder: httptest.NewRecorder()}, make([]byte, 0, 5<<20)
		var want []byte
		withoutPinning(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for i := range messages {
				for _, part := range [][]byte{[]byte("prefix"), bytes.Repeat([]byte{i}, size), []byte("trailer")} {
					out.borrowed, want = cap(pooled), append(want, part...)
					_, _ = w.Write(append(pooled, part...))
					out.borrowed = 0
				}
				if messages > 1 {
					w.(http.Flusher).Flush()
				}
			}
		})).ServeHTTP(out, nil)
		if whole := bytes.Equal(out.Body.Bytes(), want); out.pinned > 2*size || !whole {
			t.Errorf("%s waits with %d bytes, and is whole: %t", name, out.pinned, whole)
		}
	}
}
