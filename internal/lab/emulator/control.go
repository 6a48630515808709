package emulator

import (
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
)

const (
	controlPath    = "/v1/links"
	maxControlBody = 16 << 20
)

// LinkState is one link as the control endpoint reports it. Counters start
// from zero with the process.
type LinkState struct {
	Link string `json:"link"`
	Weather
	Counters      Counters `json:"counters"`
	InFlightBytes int64    `json:"in_flight_bytes"`
}

// Change sets part of the weather on some links. A nil field is left as it is.
type Change struct {
	// Target is a link such as "earth-1>mars", or an outpost for all its links.
	Target  string   `json:"target"`
	Dark    *bool    `json:"dark,omitempty"`
	Loss    *float64 `json:"loss,omitempty"`
	Burst   *float64 `json:"burst,omitempty"`
	Reorder *float64 `json:"reorder,omitempty"`
	Repeat  *float64 `json:"repeat,omitempty"`
	Corrupt *float64 `json:"corrupt,omitempty"`
}

func set[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

func (c Change) applyTo(w *Weather) {
	set(&w.Dark, c.Dark)
	set(&w.Loss, c.Loss)
	set(&w.Burst, c.Burst)
	set(&w.Reorder, c.Reorder)
	set(&w.Repeat, c.Repeat)
	set(&w.Corrupt, c.Corrupt)
}

func (e *emulator) change(c Change) error {
	links, err := e.folder.Network.SelectLinks(c.Target)
	if err != nil {
		return err
	}
	var w Weather
	c.applyTo(&w)
	if min(w.Loss, w.Burst, w.Reorder, w.Repeat, w.Corrupt) < 0 || max(w.Loss, w.Reorder, w.Repeat, w.Corrupt) > 1 {
		return errors.New("loss, reorder, repeat and corrupt must be from 0% to 100%, and burst can't be negative")
	}
	e.changing.Lock()
	defer e.changing.Unlock()
	for _, r := range e.relays {
		if slices.Contains(links, r.link.ID()) {
			r.mu.Lock()
			c.applyTo(&r.model.Weather)
			r.mu.Unlock()
			e.log.Info("weather changed", "link", r.name, "weather", r.state().Weather)
		}
	}
	if err := e.saveWeather(); err != nil {
		e.log.Warn("the change won't outlast a restart", "err", err)
	}
	return nil
}

func (e *emulator) handler() http.Handler {
	report := func(w http.ResponseWriter, _ *http.Request) {
		states := []LinkState{}
		for _, r := range e.relays {
			states = append(states, r.state())
		}
		w.Header().Set("Content-Type", "application/json")
		encoder := json.NewEncoder(w)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(states) // it fails only if the caller has gone
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+controlPath, report)
	mux.HandleFunc("POST "+controlPath, func(w http.ResponseWriter, r *http.Request) {
		var c Change
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4096))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&c)
		if err == nil {
			err = e.change(c)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		report(w, r)
	})
	want := []byte("Bearer " + e.folder.Token)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), want) != 1 {
			http.Error(w, "this needs the control token of this emulator's network", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
