package service

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"

	"meridian.example/meridian/internal/service/front"
)

// renderEvery bounds the work that scrapes can cause, and the copies of the page that unread answers can keep.
const renderEvery = 100 * time.Millisecond

// metricsCopies is the memory of those copies. A page takes about 25 KiB with five outposts.
const metricsCopies = int64(front.DownloadStall/renderEvery) * 32 << 10

// metricsPage is the metrics as text. Scrapes that wait together share one.
type metricsPage struct {
	mu    sync.Mutex
	text  []byte
	begun time.Time
}

// ServeHTTP gives metrics that were gathered after the request came. A slow reader holds up no other.
func (m *metrics) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	text, err := m.gatheredAfter(time.Now())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	_, _ = w.Write(text) // a caller that has gone needs no answer
}

func (m *metrics) gatheredAfter(asked time.Time) ([]byte, error) {
	p := &m.page
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.text != nil && p.begun.After(asked) {
		return p.text, nil
	}
	time.Sleep(renderEvery - time.Since(p.begun))
	p.text, p.begun = nil, time.Now()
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
	p.text = bytes.Clone(text.Bytes())
	return p.text, nil
}
