package service_test

import (
	"bytes"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"meridian.example/meridian/internal/lab/rig"
)

// askWithNoRoom makes calls on a connection whose streams have no window, and returns once each has been answered but for its body.
func askWithNoRoom(t *testing.T, address, path string, calls int) *http2.Framer {
	conn := rig.Must(net.Dial("tcp", address))(t)
	t.Cleanup(func() { conn.Close() })
	var block, requests bytes.Buffer
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "http"}, {":authority", "h"}, {":path", path}} {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	requests.WriteString(http2.ClientPreface)
	out := http2.NewFramer(&requests, nil)
	err := errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), out.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}), out.WriteWindowUpdate(0, 1<<30))
	for i := range uint32(calls) {
		err = errors.Join(err, out.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	if err != nil {
		t.Fatal(err)
	}
	rig.Must(requests.WriteTo(conn))(t)
	frames := http2.NewFramer(conn, conn)
	for calls > 0 {
		if _, ok := rig.Must(frames.ReadFrame())(t).(*http2.HeadersFrame); ok {
			calls--
		}
	}
	return frames
}

// takeAnswers makes room for the bodies, and reads until so many have ended.
func takeAnswers(frames *http2.Framer, calls int) (bodies string, err error) {
	var all bytes.Buffer
	err = frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	for calls > 0 && err == nil {
		var frame http2.Frame
		frame, err = frames.ReadFrame()
		if data, ok := frame.(*http2.DataFrame); ok {
			if all.Write(data.Data()); data.StreamEnded() {
				calls--
			}
		}
	}
	return all.String(), err
}

// Its goroutines would look like a pile to other servers, so it must not be parallel.
func TestTheConnectionWithTheOldestOfTooManyUnreadAnswersIsClosed(t *testing.T) {
	const calls = 6000
	address := rig.Start(t, rig.Options{Node: new(rig.Script).Node}).Address(0, 0)
	first := askWithNoRoom(t, address, "/healthz", calls)
	bodies, err := takeAnswers(askWithNoRoom(t, address, "/healthz", calls), calls)
	if want := strings.Repeat("ok\n", calls); err != nil || bodies != want {
		t.Errorf("the later connection got %d bytes of %d: %v", len(bodies), len(want), err)
	}
	if _, err := takeAnswers(first, calls); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the replica kept %d unread answers, and their connections: %v", 2*calls, err)
	}
}

// Its goroutines would look like a pile to other servers, so it must not be parallel.
func TestAnswersThatAreReadLateCloseNoConnection(t *testing.T) {
	const calls = 8192 // all that one may have
	address := rig.Start(t, rig.Options{Node: new(rig.Script).Node}).Address(0, 0)
	var earlier []*http2.Framer
	for range 2 {
		frames := askWithNoRoom(t, address, "/healthz", calls)
		rig.Must(takeAnswers(frames, calls))(t)
		earlier = append(earlier, frames)
	}
	if err := earlier[0].WritePing(false, [8]byte{}); err != nil {
		t.Fatal(err)
	}
	for pong := false; !pong; {
		_, pong = rig.Must(earlier[0].ReadFrame())(t).(*http2.PingFrame)
	}
}
