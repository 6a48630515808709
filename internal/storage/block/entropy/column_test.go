package entropy

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestAnyColumnSurvives(t *testing.T) {
	var e ColumnEncoder
	var d ColumnDecoder
	rapid.Check(t, func(t *rapid.T) {
		var column []byte
		for symbol := range rapid.IntRange(1, Alphabet).Draw(t, "symbols") {
			count := rapid.SampledFrom([]int{1, 1, 0, 1, 2, 3, 7, 16, 900}).Draw(t, "count")
			column = append(column, bytes.Repeat([]byte{byte(symbol)}, count)...)
		}
		column = append(column[:min(len(column), MaxColumn-1)], rapid.Byte().Draw(t, "last"))
		var w Writer
		var r Reader
		e.Encode(&w, column)
		r.Reset(w.AppendTo(nil))
		got := make([]byte, len(column))
		if d.Decode(&r, got); !r.Done() || !bytes.Equal(got, column) {
			t.Fatalf("got %v, want %v", got, column)
		}
	})
}
