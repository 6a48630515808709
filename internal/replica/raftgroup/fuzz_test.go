package raftgroup

import (
	"bytes"
	"reflect"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

// A release before format 4 kept no placements, so its process may be an old copy that nothing can expose.
func TestMessagesWithNoPlacementsAreRefused(t *testing.T) {
	h := &hello{run: 4, members: founders(3)}
	whole, members := h.append(nil), h.members.append(nil)
	if _, err := decodeHello(whole[:bytes.Index(whole, members)+len(members)]); err == nil {
		t.Error("a hello that ends with its members is taken")
	}
	if _, err := openEnvelope(newEnvelope(0, 7, 0)); err == nil {
		t.Error("a message of kind 0 is taken")
	}
}

// FuzzMessage checks that whatever decodes survives being encoded again.
func FuzzMessage(f *testing.F) {
	f.Add(encodeRaft(7, 0, &pb.Message{Type: pb.MsgApp.Enum(), Index: new(uint64(4)), Entries: []*pb.Entry{{Data: []byte("entry")}, {}}}))
	f.Add(encodeRaft(7, 9, &pb.Message{Type: pb.MsgVote.Enum(), Term: new(uint64(3))}))
	placed := &hello{run: 4, members: founders(3), informed: true, placements: witness.Placements{5, 6}, hears: 6, writing: true}
	f.Add(placed.append(newEnvelope(kindHello, 0, 0)))
	f.Add((&hello{run: 1, term: 2, members: founders(3)}).append(newEnvelope(kindHello, 0, 0)))
	f.Fuzz(func(t *testing.T, msg []byte) {
		e, err := openEnvelope(msg)
		if err != nil {
			return
		}
		placement, body := splitPlacement(e)
		if m, err := decodeRaft(body); err == nil {
			encoded, _ := openEnvelope(encodeRaft(e.lineage, placement, m))
			got, body := splitPlacement(encoded)
			if again, err := decodeRaft(body); err != nil || got != placement || !proto.Equal(m, again) {
				t.Fatalf("%v of placement %d became %v of %d, %v", m, placement, again, got, err)
			}
		}
		if h, err := decodeHello(e.body); err == nil {
			if again, err := decodeHello(h.append(nil)); err != nil || !reflect.DeepEqual(h, again) {
				t.Fatalf("%v became %v, %v", h, again, err)
			}
		}
	})
}

func splitPlacement(e envelope) (placement uint64, body []byte) {
	in := wire.Reader{Rest: e.body}
	if e.kind == kindRaft {
		placement = in.Uint()
	}
	return placement, in.Rest
}

func FuzzSnapshot(f *testing.F) {
	for _, name := range []string{"store/1", "../outside"} {
		f.Add(byte(termsVersion), append(wire.Bytes(append(founders(3).append([]byte{0, 9, 1}), 1), name), 2, 3, 1, 1, 9, 7, 4))
	}
	f.Fuzz(func(t *testing.T, version byte, data []byte) {
		s, err := decodeSnapshot(version, &wire.Reader{Rest: data})
		if err != nil {
			return
		}
		for _, file := range s.files {
			if !transfer.Valid(file.File) {
				t.Fatalf("accepted %+v", file)
			}
		}
	})
}
