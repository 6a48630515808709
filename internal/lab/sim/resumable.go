package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/check"
)

// requireResumable checks that an audit which stops twice in a packed history, and goes on from what it saved, ends as one that reads it whole.
func (w *World) requireResumable(packed []byte) {
	const memoBytesAt = 34
	ends := []int{0}
	for at := 0; at < len(packed); ends = append(ends, at) {
		at += entry.CanonicalHeader + int(binary.LittleEndian.Uint16(packed[at+memoBytesAt:]))
	}
	var history check.History
	history.Part = func(_ context.Context, after, until entry.Position) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(packed[ends[after]:ends[until]])), nil
	}
	audit := func(saved []byte, length entry.Position) []byte {
		checker := check.New(w.Net)
		checker.Closings, checker.StretchEntries = w.Checker.Closings, 64
		if saved != nil {
			_, err := checker.Resume(saved)
			w.Must(err)
		}
		history.Length, history.Open = length, func(ctx context.Context) (io.ReadCloser, error) { return history.Part(ctx, 0, length) }
		summaries, err := checker.Histories(context.Background(), []check.History{history})
		w.Require(err == nil && len(checker.Findings()) == 0, "an audit up to position %d finds %v, %v", length, checker.Findings(), err)
		return summaries[0].Progress().Bytes()
	}
	all := entry.Position(len(ends) - 1)
	w.Require(bytes.Equal(audit(audit(audit(nil, all/2), all*4/5), all), audit(nil, all)), "an audit that went on twice ends in another state")
}
