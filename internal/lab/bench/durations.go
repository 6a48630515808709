package bench

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// durations is a distribution of wall or mission times, to three digits. It is
// not safe for concurrent use.
type durations struct{ micros *hdrhistogram.Histogram }

const longestDuration = 100 * 24 * time.Hour

func newDurations() durations {
	return durations{hdrhistogram.New(1, longestDuration.Microseconds(), 3)}
}

func (d durations) add(value time.Duration, times int) {
	_ = d.micros.RecordValues(min(max(value, 0), longestDuration).Microseconds(), int64(times)) // clamped to its range
}

// ms is a percentile in milliseconds, or NaN if there are no values.
func (d durations) ms(percentile float64) float64 {
	if d.micros.TotalCount() == 0 {
		return math.NaN()
	}
	return float64(d.micros.ValueAtPercentile(percentile)) / 1000
}

func (d durations) seconds(percentile float64) float64 { return d.ms(percentile) / 1000 }

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
