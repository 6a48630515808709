package health

import "time"

// span is the time that figures cover. It holds a whole cycle of a fault that comes once a second.
const span = time.Second

// window is the samples of the last span.
type window struct{ samples []sample }

type sample struct {
	at            time.Duration
	value, weight float64
}

func (w *window) add(now time.Duration, value, weight float64) {
	w.expire(now)
	w.samples = append(w.samples, sample{now, value, weight})
}

func (w *window) expire(now time.Duration) {
	for len(w.samples) > 0 && now-w.samples[0].at > span {
		w.samples = w.samples[1:]
	}
}

// addWait adds the wait of one of a run of probes. A longer wait has more weight, as more payments meet it.
func (w *window) addWait(now, wait time.Duration) { w.add(now, float64(wait), float64(wait+Round)) }

// mean is the weighted mean, if there are any samples.
func (w *window) mean(now time.Duration) (_ float64, known bool) {
	w.expire(now)
	var sum, weights float64
	for _, s := range w.samples {
		sum, weights = sum+s.value*s.weight, weights+s.weight
	}
	if weights == 0 {
		return 0, false
	}
	return sum / weights, true
}
