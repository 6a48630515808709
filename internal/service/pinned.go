package service

import "net/http"

// shortAnswer fits in a call's own buffer, so writing it waits for no caller.
const shortAnswer = 1 << 10

// withoutPinning keeps a handler of Connect from waiting for its caller with a buffer that is far larger than the answer.
// Connect takes all buffers from one pool, so an answer of 6 KB may be in one of 8 MiB, which no slot has paid for.
func withoutPinning(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a := &copiedAnswer{ResponseWriter: w}
		next.ServeHTTP(a, r)
		a.send()
	})
}

// copiedAnswer keeps one message at most, since Connect gives a stream's buffer back and flushes after each.
type copiedAnswer struct {
	http.ResponseWriter
	copied []byte
	err    error
}

func (a *copiedAnswer) Write(p []byte) (int, error) {
	switch {
	case a.err != nil:
		return 0, a.err
	case a.copied == nil && (len(p) <= shortAnswer || cap(p) <= 2*len(p)):
		return a.ResponseWriter.Write(p)
	}
	a.copied = append(a.copied, p...)
	return len(p), nil
}

func (a *copiedAnswer) Flush() {
	a.send()
	a.ResponseWriter.(http.Flusher).Flush()
}

func (a *copiedAnswer) send() {
	if a.copied != nil {
		_, a.err = a.ResponseWriter.Write(a.copied)
		a.copied = nil
	}
}
