package rpc

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/service/literal"
)

// ContentType is that of Connect's unary calls in binary protobuf.
const ContentType = "application/proto"

const (
	maxResponseBytes = 64 << 20 // above the largest page
	maxHeaderLines   = 100
)

// header is a line of a request. One with no value is left out.
type header struct{ name, value string }

// headers gives those of a call whose body has some size.
func (call *Call) headers(size int) [6]header {
	patience := time.Until(call.Deadline)
	var timeout, forwarded string
	// The timeout lets a held call be answered in time. Other calls end with their connection, which spares the server a timer.
	if _, held := call.Request.(interface{ GetWait() *durationpb.Duration }); held {
		timeout = strconv.FormatInt(min(max(patience, time.Millisecond), time.Hour).Milliseconds(), 10)
	}
	if !call.FirstLeaves.IsZero() {
		patience = min(patience, time.Until(call.FirstLeaves))
	}
	if call.Forwarded {
		forwarded = "1"
	}
	return [...]header{
		{"Content-Type", ContentType}, {"Authorization", "Bearer " + call.Token}, {"Connect-Timeout-Ms", timeout},
		{HeaderPatience, strconv.FormatInt(max(patience, 0).Milliseconds(), 10)}, {HeaderForwarded, forwarded}, {"Content-Length", strconv.Itoa(size)},
	}
}

// appendHTTP1 appends what comes before a request's body.
func appendHTTP1(b []byte, to Endpoint, call *Call, size int) []byte {
	b = append(append(append(b, "POST "...), to.Prefix...), call.Procedure...)
	b = append(append(b, " HTTP/1.1\r\nHost: "...), to.Address...)
	for _, h := range call.headers(size) {
		if h.value != "" {
			b = append(append(append(append(b, "\r\n"...), h.name...), ": "...), h.value...)
		}
	}
	return append(b, "\r\n\r\n"...)
}

// appendHTTP2 appends the same as a block of headers.
func appendHTTP2(b []byte, to Endpoint, call *Call, size int) []byte {
	scheme := "http"
	if to.TLS {
		scheme = "https"
	}
	b = literal.Append(literal.Append(b, ":method", http.MethodPost), ":scheme", scheme)
	b = literal.Append(literal.Append(b, ":authority", to.Address), ":path", to.Prefix+call.Procedure)
	for _, h := range call.headers(size) {
		if h.value != "" {
			b = literal.Append(b, h.name, h.value)
		}
	}
	return b
}

// response is an HTTP response, with only the headers that matter here.
type response struct {
	status int
	proto  bool // the body is binary protobuf
	last   bool // the server will close the connection
	leader string
	body   []byte

	retryAfter time.Duration
}

var errNotHTTP = errors.New("the response is not HTTP/1; is this a Meridian API address, as `meridian status` lists it?")

func readResponse(in *bufio.Reader) (r response, err error) {
	line, err := in.ReadSlice('\n')
	if err != nil {
		return r, err
	}
	version, status, _ := bytes.Cut(line, []byte(" "))
	if r.last = string(version) == "HTTP/1.0"; !r.last && string(version) != "HTTP/1.1" || len(status) < 3 {
		return r, errNotHTTP
	}
	if r.status, err = strconv.Atoi(string(status[:3])); err != nil {
		return r, errNotHTTP
	}
	length, chunked := -1, false
	err = readHeaders(in, func(name, value []byte) {
		switch {
		case isHeader(name, "Content-Length"):
			if n, err := strconv.Atoi(string(value)); err == nil {
				length = n
			}
		case isHeader(name, "Transfer-Encoding"):
			chunked = true
		default:
			r.readHeader(name, value)
		}
	})
	switch {
	case err != nil:
	case !chunked && length < 0 && r.status != http.StatusOK: // the body ends with the connection, and isn't needed
		r.last = true
	case chunked:
		if r.body, err = readAll(io.LimitReader(httputil.NewChunkedReader(in), maxResponseBytes+1)); len(r.body) > maxResponseBytes {
			err = errNotHTTP
		} else if err == nil {
			err = readHeaders(in, func(_, _ []byte) {}) // the trailer
		}
	case length < 0 || length > maxResponseBytes:
		err = errNotHTTP
	default:
		r.body = make([]byte, length)
		_, err = io.ReadFull(in, r.body)
	}
	return r, err
}

func isHeader(name []byte, header string) bool {
	return len(name) == len(header) && bytes.EqualFold(name, []byte(header))
}

// readHeader takes in a header that is not about the body's length.
func (r *response) readHeader(name, value []byte) {
	switch {
	case isHeader(name, "Content-Type"):
		r.proto = string(value) == ContentType
	case isHeader(name, "Connection"):
		r.last = r.last || bytes.EqualFold(value, []byte("close"))
	case isHeader(name, HeaderLeader):
		r.leader = string(value)
	case isHeader(name, "Retry-After"):
		seconds, _ := strconv.ParseUint(string(value), 10, 16) // a date counts as no advice
		r.retryAfter = time.Duration(seconds) * time.Second
	}
}

func readHeaders(in *bufio.Reader, each func(name, value []byte)) error {
	for range maxHeaderLines {
		line, err := in.ReadSlice('\n')
		if line = bytes.TrimSpace(line); err != nil || len(line) == 0 {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		each(name, bytes.TrimSpace(value))
	}
	return errNotHTTP
}

// decode fills msg, or reads Connect's error. Whatever does not prove that the
// call had no effect is "unknown".
func (r *response) decode(msg proto.Message) *Problem {
	if r.status == http.StatusOK && r.proto {
		if err := decodeBinary(r.body, msg); err != nil {
			return Problemf(api.ReasonUnknown, "the response is malformed: %v", err)
		}
		return nil
	}
	var wire struct {
		Code    connect.Code
		Message string
		Details []struct{ Type, Value string }
	}
	if json.Unmarshal(r.body, &wire) != nil || wire.Code == 0 {
		return r.foreign()
	}
	for _, detail := range wire.Details {
		var p api.Problem
		value, err := connect.DecodeBinaryHeader(detail.Value)
		if err == nil && detail.Type == string(proto.MessageName(&p)) && proto.Unmarshal(value, &p) == nil {
			return problemFromWire(&p, wire.Message)
		}
	}
	if wire.Code == connect.CodeUnimplemented {
		return lacksCall(wire.Message)
	}
	return &Problem{Reason: api.ReasonUnknown, Message: fmt.Sprint(wire.Code, ": ", wire.Message)}
}

// foreign reads the status of a response that no replica wrote, such as a proxy's.
// A proxy refuses a request before passing it on, but can fail or time out at any time.
func (r *response) foreign() *Problem {
	p := Problemf(api.ReasonUnknown, "the response is HTTP status %d %s, and not from a Meridian API", r.status, http.StatusText(r.status))
	p.Foreign = true
	switch r.status {
	case http.StatusRequestEntityTooLarge, http.StatusRequestURITooLong, http.StatusRequestHeaderFieldsTooLarge:
		p.Reason, p.Message = api.ReasonTooLarge, p.Message+"; send less at a time, or raise the proxy's limit"
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusProxyAuthRequired:
		p.Reason = api.ReasonForbidden
	case http.StatusTooManyRequests:
		p.Reason, p.RetryAfter = api.ReasonRateLimited, r.retryAfter
	case http.StatusBadRequest, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusUnsupportedMediaType,
		http.StatusMisdirectedRequest, http.StatusUpgradeRequired, http.StatusNotImplemented,
		http.StatusMovedPermanently, http.StatusFound, http.StatusTemporaryRedirect, http.StatusPermanentRedirect:
		p.Reason, p.Message = api.ReasonMalformed, p.Message+"; check the address, and whether it needs https://"
	}
	return p
}
