package tcp

import (
	"bytes"
	"testing"
)

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{version, 2, 0, 0, 0, 'h', 'i'})
	f.Add([]byte{version, 255, 255, 255, 255})
	f.Add([]byte{version + 1, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		left := len(stream) - 1
		err := readFrames(bytes.NewReader(stream), func([]byte) {}, func(msg []byte) {
			if left -= 4 + len(msg); left < 0 || stream[0] != version {
				t.Fatal("delivered what was not sent")
			}
		})
		if err == nil {
			t.Fatal("a connection ended without a cause")
		}
	})
}
