package front

import (
	"bytes"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// Header implements http.ResponseWriter. Headers may change until the answer begins to leave.
func (c *Call) Header() http.Header {
	if c.header == nil {
		c.header = http.Header{}
	}
	return c.header
}

// WriteHeader implements http.ResponseWriter.
func (c *Call) WriteHeader(status int) {
	if c.status == 0 && !c.parked && status >= http.StatusOK {
		c.status = status
	}
}

func (c *Call) Write(p []byte) (int, error) {
	if c.WriteHeader(http.StatusOK); c.parked {
		return len(p), nil
	} else if !c.hasBody() {
		c.omit(p)
		return len(p), nil
	}
	if c.unsent == nil {
		c.unsent = buffers.Get().(*bytes.Buffer)
	}
	rest := p
	if c.unsent.Len() > 0 || len(p) <= smallBuffer {
		fits := min(len(p), smallBuffer-c.unsent.Len())
		c.unsent.Write(p[:fits])
		rest = p[fits:]
	}
	if len(rest) > 0 {
		c.flush(rest, false)
	}
	if c.failure != nil {
		return 0, c.failure
	}
	return len(p), nil
}

// omit leaves out part of a body, which the answer to HEAD still describes.
func (c *Call) omit(p []byte) {
	if c.request.Method != http.MethodHead || len(p) == 0 {
		return
	}
	if _, stated := c.Header()["Content-Type"]; !stated {
		c.header.Set("Content-Type", http.DetectContentType(p))
	}
	c.omitted += len(p)
}

// Flush implements http.Flusher.
func (c *Call) Flush() {
	if !c.parked && !c.whole {
		c.flush(nil, false)
	}
}

// flush sends what is unsent, and then more.
func (c *Call) flush(more []byte, last bool) {
	c.WriteHeader(http.StatusOK)
	var part []byte
	if c.unsent != nil {
		part = c.unsent.Next(smallBuffer)
	}
	for c.failure == nil {
		if len(part) == 0 {
			part = more[:min(len(more), downloadChunk)]
			more = more[len(part):]
		}
		if len(part) > 0 || last || !c.started {
			c.failure = c.waitFor(&c.writingSince, func() error { return c.wire.send(part, !c.started, last) })
		}
		if c.started, part = true, nil; len(more) == 0 {
			return
		}
	}
}

func (c *Call) hasBody() bool {
	return c.request.Method != http.MethodHead && c.status != http.StatusNoContent && c.status != http.StatusNotModified
}

// measure gives the answer's length as text, given the first part of its body, or "" if it has no stated length.
func (c *Call) measure(body []byte, last bool) string {
	for range c.fields(true) {
		return ""
	}
	if last && (c.hasBody() || c.omitted > 0) {
		return strconv.Itoa(len(body) + c.omitted)
	}
	return c.header.Get("Content-Length")
}

// headers lists the answer's headers, given the first part of its body.
func (c *Call) headers(body []byte, length string, each func(name, value string)) {
	for name, value := range c.fields(false) {
		each(name, value)
	}
	if _, stated := c.header["Content-Type"]; !stated && len(body) > 0 {
		each("Content-Type", http.DetectContentType(body))
	}
	if length != "" {
		each("Content-Length", length)
	}
	each("Date", date())
}

// fields lists the handler's headers or trailers, without those that describe the connection.
func (c *Call) fields(trailers bool) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		declared := c.header["Trailer"]
		for key, values := range c.header {
			name, trails := strings.CutPrefix(key, http.TrailerPrefix)
			trails = trails || httpguts.HeaderValuesContainsToken(declared, name)
			if trails != trailers || name == "Content-Length" || ofConnection(name) || !httpguts.ValidHeaderFieldName(name) {
				continue
			}
			for _, value := range values {
				if httpguts.ValidHeaderFieldValue(value) && !yield(name, value) {
					return
				}
			}
		}
	}
}

// ofConnection reports whether a header is one that HTTP/2 forbids (RFC 9113, 8.2.2).
func ofConnection(name string) bool {
	return name == "Connection" || name == "Transfer-Encoding" || name == "Keep-Alive" || name == "Proxy-Connection" || name == "Upgrade"
}

func expectsContinue(expect ...string) bool {
	return httpguts.HeaderValuesContainsToken(expect, "100-continue")
}

type datedText struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[datedText]

func date() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &datedText{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
