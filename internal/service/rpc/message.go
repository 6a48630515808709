package rpc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
)

// ContentType is that of Connect's unary calls in binary protobuf.
const ContentType = "application/proto"

const (
	maxResponseBytes   = 64 << 20 // above the largest page
	maxResponseHeaders = 64 << 10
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

// response is an HTTP response, with only the headers that matter here.
type response struct {
	status         int
	proto          bool // the body is binary protobuf
	last           bool // the server will close the connection
	leader, reason string
	body           []byte

	retryAfter time.Duration
}

var errLongResponse = errors.New("the response is longer than any of the API's")

func readResponse(from *http.Response) (r response, err error) {
	seconds, _ := strconv.ParseUint(from.Header.Get("Retry-After"), 10, 16) // a date counts as no advice
	r = response{
		status: from.StatusCode, proto: from.Header.Get("Content-Type") == ContentType, last: from.Close,
		leader: from.Header.Get(HeaderLeader), reason: from.Header.Get(HeaderReason), retryAfter: time.Duration(seconds) * time.Second,
	}
	switch {
	case from.ContentLength > maxResponseBytes:
		err = errLongResponse
	case from.ContentLength >= 0:
		r.body = make([]byte, from.ContentLength)
		_, err = io.ReadFull(from.Body, r.body)
	case from.ProtoMajor > 1 || len(from.TransferEncoding) > 0:
		if r.body, err = readAll(io.LimitReader(from.Body, maxResponseBytes+1)); len(r.body) > maxResponseBytes {
			err = errLongResponse
		}
	case r.status == http.StatusOK: // protobuf that is cut between two entries reads as a last page
		err = errors.New("the response states no length, so it may have been cut short")
	default: // the body ends with the connection, and isn't needed
		r.last = true
	}
	return r, err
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
	if len(r.body) == 0 && r.reason != "" && r.status >= http.StatusBadRequest {
		return &Problem{Reason: r.reason, Message: "the replica turned the call away", RetryAfter: r.retryAfter}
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
