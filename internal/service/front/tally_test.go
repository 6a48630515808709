package front

import (
	"bytes"
	"maps"
	"testing"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"
)

func TestATallyFollowsFramesHoweverTheyAreCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var got tally
		var wire bytes.Buffer
		open, unread, newest, framer := map[uint32]struct{}{}, int64(0), uint32(0), http2.NewFramer(&wire, nil)
		pass := func(inbound bool) {
			for wire.Len() > 0 {
				if most := rapid.IntRange(1, 40).Draw(t, "bytes"); inbound {
					got.received(wire.Next(got.mayRead(most)))
				} else {
					got.sent(wire.Next(most))
				}
			}
		}
		wire.WriteString(http2.ClientPreface)
		pass(true)
		for range 30 { // a Buffer takes every write
			id, payload := 2*rapid.Uint32Range(0, 9).Draw(t, "stream")+1, rapid.SliceOfN(rapid.Byte(), 0, 60).Draw(t, "payload")
			inbound, ends := rapid.Bool().Draw(t, "inbound"), rapid.Bool().Draw(t, "ends")
			switch rapid.IntRange(0, 3).Draw(t, "kind") {
			case 0:
				if _ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: payload, EndStream: ends}); inbound && id > newest {
					open[id], newest = struct{}{}, id
				}
			case 1:
				if _ = framer.WriteData(id, ends, payload); inbound {
					unread += int64(len(payload))
				}
			case 2:
				_, ends = framer.WriteRSTStream(id, http2.ErrCodeCancel), false
				delete(open, id)
			case 3:
				if _, ends = framer.WriteWindowUpdate(0, id), false; !inbound {
					unread = max(unread-int64(id), 0)
				}
			}
			if ends && !inbound {
				delete(open, id)
			}
			if pass(inbound); !maps.Equal(got.open, open) || got.unread != unread {
				t.Fatalf("it has %v open and %d unread, want %v and %d", got.open, got.unread, open, unread)
			}
		}
	})
}
