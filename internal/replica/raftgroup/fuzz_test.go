package raftgroup

import (
	"reflect"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// FuzzMessage checks that whatever decodes survives being encoded again.
func FuzzMessage(f *testing.F) {
	f.Add(encodeRaft(7, 0, &pb.Message{Type: pb.MsgApp.Enum(), Index: new(uint64(4)), Entries: []*pb.Entry{{Data: []byte("entry")}, {}}}))
	f.Add((&hello{run: 1, term: 2, members: founders(3)}).append(newEnvelope(kindHello, 0, 0)))
	f.Fuzz(func(t *testing.T, msg []byte) {
		e, err := openEnvelope(msg)
		if err != nil {
			return
		}
		if m, err := decodeRaft(e.body); err == nil {
			encoded, _ := openEnvelope(encodeRaft(e.lineage, 0, m))
			if again, err := decodeRaft(encoded.body); err != nil || !proto.Equal(m, again) {
				t.Fatalf("%v became %v, %v", m, again, err)
			}
		}
		if h, err := decodeHello(e.body); err == nil {
			if again, err := decodeHello(h.appendFormat4(h.append(nil))); err != nil || !reflect.DeepEqual(h, again) {
				t.Fatalf("%v became %v, %v", h, again, err)
			}
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	for _, name := range []string{"store/1", "../outside"} {
		f.Add(append(wire.Bytes(append(founders(3).append([]byte{0, 9, 1}), 1), name), 2, 3, 4))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := decodeSnapshot(&wire.Reader{Rest: data})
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
