package report

import (
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Two for one receiver would repeat a series, which fails the whole page of metrics.
func TestAWholeAdviceAndItsRecentOneAreShownAsOne(t *testing.T) {
	chunk := func(to entry.Outpost, through entry.Stamp, bytes int) advice.Chunk {
		return advice.Chunk{Header: &advice.Header{Receiver: to, Through: through}, Encoded: make([]byte, bytes)}
	}
	got := describeAdvices(network.Reference(), [][]advice.Chunk{
		{chunk(network.Mars, 5e9, 100), chunk(network.Mars, 5e9, 20)}, {chunk(network.Mars, 7e9, 3)}, {chunk(network.Ceres, 6e9, 40)},
	})
	if len(got) != 2 || got[0].To != "mars" || got[0].Bytes != 123 || got[0].Through.Seconds != 7 || got[1].To != "ceres" || got[1].Bytes != 40 {
		t.Errorf("got %v", got)
	}
}
