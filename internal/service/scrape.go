package service

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"

	"meridian.example/meridian/internal/base/memory"
)

// renderEvery bounds the work that scrapes can cause.
const renderEvery = 100 * time.Millisecond

// metricsPage is the metrics as text. Scrapes that wait together share one copy, and so do all while unread copies fill their share.
type metricsPage struct {
	share  *memory.Share
	mu     sync.Mutex
	latest *metricsCopy
	begun  time.Time
}

type metricsCopy struct {
	text    []byte
	readers atomic.Int64
}

// ServeHTTP gives metrics that were gathered after the request came. A slow reader holds up no other.
func (m *metrics) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	page, err := m.gatheredAfter(time.Now())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	if page.readers.Add(1) == 1 {
		m.page.share.Add(int64(len(page.text)))
	}
	_, _ = w.Write(page.text) // a caller that has gone needs no answer
	if page.readers.Add(-1) == 0 {
		m.page.share.Add(-int64(len(page.text)))
	}
}

func (m *metrics) gatheredAfter(asked time.Time) (*metricsCopy, error) {
	p := &m.page
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest != nil && (p.begun.After(asked) || p.share.Over()) {
		return p.latest, nil
	}
	time.Sleep(renderEvery - time.Since(p.begun))
	p.latest, p.begun = nil, time.Now()
	families, err := m.registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	p.latest = &metricsCopy{text: bytes.Clone(text.Bytes())}
	return p.latest, nil
}
