package network

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func BenchmarkAppendID(b *testing.B) {
	n, buf := Reference(), make([]byte, 0, 72)
	for _, incarnation := range []entry.Incarnation{0, 0x7f3a9c01} {
		b.Run(fmt.Sprintf("incarnation=%x", incarnation), func(b *testing.B) {
			for id := (entry.ID{Stream: Mars, Number: 73_000_000, Incarnation: incarnation}); b.Loop(); id.Number++ {
				n.AppendID(buf, id)
			}
		})
	}
}
