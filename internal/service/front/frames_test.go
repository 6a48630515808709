package front

import (
	"bytes"
	"io"
	"net"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// recorded is a connection that has all of its bytes already.
type recorded struct {
	net.Conn
	io.Reader
}

func (r recorded) Read(p []byte) (int, error) { return r.Reader.Read(p) }

// unbounded reads frames as if every call were covered at once, and every ping answered.
type unbounded struct{ *streams }

func (u unbounded) Read(p []byte) (int, error) {
	for _, call := range u.open {
		call.Cover()
	}
	u.pings = 0
	return u.read(p)
}

// meaning is what net/http would make of some frames, up to the first that it refuses. It leaves out tags, and counts them.
func meaning(frames io.Reader) (all []any, tags int) {
	framer := http2.NewFramer(nil, frames)
	framer.SetMaxReadFrameSize(MaxFrame)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for {
		frame, err := framer.ReadFrame()
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			if err != nil {
				return all, tags
			}
			all = append(all, frame.StreamID, frame.Flags, frame.Priority)
			for _, field := range frame.Fields {
				if field.Name == streamField {
					tags++
				} else {
					all = append(all, field)
				}
			}
		case *http2.DataFrame:
			all = append(all, frame.Header(), string(frame.Data()))
		case nil:
			return all, tags
		default:
			all = append(all, frame.Header())
		}
	}
}

// Frames that net/http accepts must mean the same after they have been tagged. It may make anything of the others.
func FuzzTaggingChangesNothingElse(f *testing.F) {
	var seed bytes.Buffer
	framer, fields := http2.NewFramer(&seed, nil), block("a", "b")
	_ = framer.WriteSettings() // a Buffer takes every write
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fields, EndHeaders: true, PadLength: 7, Priority: http2.PriorityParam{Weight: 3}})
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: fields[:9], PadLength: 1})
	_ = framer.WriteContinuation(3, false, fields[9:])
	_ = framer.WriteContinuation(3, true, nil)
	_ = framer.WriteDataPadded(1, false, []byte("body"), make([]byte, 3))
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x00\x01t\x01v"), EndHeaders: true, EndStream: true})
	_ = framer.WritePing(false, [8]byte{})
	_ = framer.WriteRSTStream(3, http2.ErrCodeCancel)
	if _, tags := meaning(unbounded{newStreams(recorded{Reader: bytes.NewReader(seed.Bytes())}, new(atomic.Int64))}); tags != 2 {
		f.Errorf("two requests and a trailer have %d tags", tags)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		var lent atomic.Int64
		s := newStreams(recorded{Reader: iotest.HalfReader(bytes.NewReader(frames))}, &lent)
		want, _ := meaning(bytes.NewReader(frames))
		if got, _ := meaning(unbounded{s}); len(got) < len(want) || len(want) > 0 && !reflect.DeepEqual(got[:len(want)], want) {
			t.Errorf("got %v, want %v", got, want)
		}
		if s.close(); s.uncovered != 0 || lent.Load() != 0 {
			t.Errorf("%d streams stay uncovered, and %d lent", s.uncovered, lent.Load())
		}
	})
}
