package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"meridian.example/meridian/internal/service/literal"
)

// scripted is the server's end of a multiplexer, which a test plays frame by frame.
type scripted struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
	client *multiplexer
}

func newScripted(t *testing.T, settings ...http2.Setting) *scripted {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	s := &scripted{t: t}
	s.socket, err = listener.Accept()
	s.must(err)
	t.Cleanup(func() { s.socket.Close() })
	s.Framer = http2.NewFramer(s.socket, s.socket)
	s.ReadMetaHeaders = hpack.NewDecoder(defaultTable, nil)
	s.must(s.WriteSettings(settings...))
	s.client, err = multiplex(t.Context(), newConn(near.(*net.TCPConn)))
	s.must(err)
	_, err = io.ReadFull(s.socket, make([]byte, len(http2.ClientPreface)))
	s.must(err)
	return s
}

func (s *scripted) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

// await skips to the next frame of a type.
func (s *scripted) await(kind http2.FrameType) http2.FrameHeader {
	for {
		frame, err := s.ReadFrame()
		if s.must(err); frame.Header().Type == kind {
			return frame.Header()
		}
	}
}

func (s *scripted) exchange(ctx context.Context, body []byte) (response, error) {
	return s.client.exchange(ctx, &Call{Deadline: time.Now().Add(time.Minute)}, literal.Append(nil, ":method", "POST"), body)
}

// start makes a call, and returns once it has arrived. The call fails unless it is answered with its own body.
func (s *scripted) start(ctx context.Context, body []byte) (id uint32, outcome <-chan error) {
	ended := make(chan error, 1)
	go func() {
		r, err := s.exchange(ctx, body)
		if err == nil && (r.status != 200 || !bytes.Equal(r.body, body)) {
			err = errors.New("it got another answer")
		}
		ended <- err
	}()
	return s.await(http2.FrameData).StreamID, ended
}

func (s *scripted) answer(id uint32, body []byte, whole bool) {
	s.must(s.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: literal.Append(nil, ":status", "200"), EndHeaders: true}))
	s.must(s.WriteData(id, whole, body))
}

// A call that is turned back is sent again, and if that finds no replica its caller is told that it had no effect.
func TestOnlyCallsThatWereNeverBegunAreTurnedBack(t *testing.T) {
	s := newScripted(t)
	var ids [5]uint32
	var outcomes [5]<-chan error
	for i := range ids {
		ids[i], outcomes[i] = s.start(t.Context(), []byte{byte(i)})
	}
	const refused, reset, answered, cutShort, afterTheLast = 0, 1, 2, 3, 4
	s.must(s.WriteRSTStream(ids[refused], http2.ErrCodeRefusedStream))
	s.must(s.WriteRSTStream(ids[reset], http2.ErrCodeInternal))
	s.must(s.WriteGoAway(ids[cutShort], http2.ErrCodeNo, nil))
	s.answer(ids[cutShort], []byte{cutShort}, false)
	s.answer(ids[answered], []byte{answered}, true)
	s.must(<-outcomes[answered])
	if _, err := s.exchange(t.Context(), nil); !errors.Is(err, errNoSharing) {
		t.Errorf("a call after GOAWAY ended with %v", err)
	}
	s.socket.Close()
	for i, back := range map[int]bool{refused: true, reset: false, cutShort: false, afterTheLast: true} {
		if err := <-outcomes[i]; err == nil || errors.Is(err, errNoSharing) != back {
			t.Errorf("call %d ended with %v", i, err)
		}
	}
}

func TestAMultiplexerKeepsToTheServersLimits(t *testing.T) {
	s := newScripted(t, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 1}, http2.Setting{ID: http2.SettingHeaderTableSize})
	body := make([]byte, maxSharedBytes)
	turnedBack := func(beyond string) {
		if _, err := s.exchange(t.Context(), body); !errors.Is(err, errNoSharing) {
			t.Fatalf("a call beyond %s ended with %v", beyond, err)
		}
	}
	for range 2 {
		for range defaultWindow / len(body) {
			id, outcome := s.start(t.Context(), body)
			turnedBack("the streams")
			s.answer(id, body, true)
			s.must(<-outcome)
		}
		turnedBack("the window")
		s.must(errors.Join(s.WriteWindowUpdate(0, defaultWindow/maxSharedBytes*maxSharedBytes), s.WritePing(false, [8]byte{})))
		s.await(http2.FramePing)
	}
}

func TestACallThatIsGivenUpEndsOnlyASilentConnection(t *testing.T) {
	s := newScripted(t)
	for _, silent := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		id, outcome := s.start(ctx, nil)
		if !silent {
			s.must(s.WritePing(false, [8]byte{}))
			s.await(http2.FramePing)
		}
		cancel()
		if err := <-outcome; !errors.Is(err, context.Canceled) || s.await(http2.FrameRSTStream).StreamID != id || s.client.spent.Load() != silent {
			t.Errorf("with silent %t, the call ended with %v, and spent is %t", silent, err, s.client.spent.Load())
		}
	}
}
