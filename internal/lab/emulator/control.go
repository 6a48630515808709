package emulator

import (
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/network"
)

// GET on linksPath gives each link's LinkState, and POST takes a Change. GET and PUT on actualPath carry the encoded
// actual plan and the network's anchor. A caller sends the control_token of the emulator's secrets.toml as a bearer
// token, over TLS on any address but loopback.
const (
	linksPath      = "/v1/links"
	actualPath     = "/v1/actual-contacts"
	maxControlBody = 16 << 20
)

// LinkState is one link as the control endpoint reports it. Counters start
// from zero with the process.
type LinkState struct {
	Link string `json:"link"`
	Weather
	// Now is what comes of the weather, the actual contacts and the network file.
	Now           Conditions `json:"now"`
	Counters      Counters   `json:"counters"`
	InFlightBytes int64      `json:"in_flight_bytes"`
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
	// Zero gives a link back the delay or rate of its contact, or of the network file.
	Delay *time.Duration `json:"delay_ns,omitempty"`
	Rate  *int64         `json:"rate,omitempty"`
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
	set(&w.Delay, c.Delay)
	set(&w.Rate, c.Rate)
}

func (e *emulator) change(c Change) error {
	links, err := e.network.Load().SelectLinks(c.Target)
	if err != nil {
		return err
	}
	var w Weather
	c.applyTo(&w)
	if min(w.Loss, w.Burst, w.Reorder, w.Repeat, w.Corrupt) < 0 || max(w.Loss, w.Reorder, w.Repeat, w.Corrupt) > 1 {
		return errors.New("loss, reorder, repeat and corrupt must be from 0% to 100%, and burst can't be negative")
	}
	if w.Delay < 0 || w.Delay > network.MaxDelay || w.Rate != 0 && w.Rate < network.MinRate {
		return fmt.Errorf("delay must be from 0 to %v, and rate 0 or at least %d bit/s", network.MaxDelay, network.MinRate)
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

func (e *emulator) reportLinks(w http.ResponseWriter, _ *http.Request) {
	states := []LinkState{}
	e.changing.Lock()
	for _, r := range e.relays {
		states = append(states, r.state())
	}
	e.changing.Unlock()
	answer(w, states)
}

func (e *emulator) reportActual(w http.ResponseWriter, _ *http.Request) {
	e.changing.Lock()
	actual := e.actual
	e.changing.Unlock()
	answer(w, actual)
}

func answer(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // it fails only if the caller has gone
}

// changer handles a request of up to limit bytes by applying it, and answers with the links' state.
func changer[T any](e *emulator, limit int64, apply func(T) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request T
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&request)
		if err == nil {
			err = apply(request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		e.reportLinks(w, r)
	}
}

func (e *emulator) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+linksPath, e.reportLinks)
	mux.HandleFunc("POST "+linksPath, changer(e, 4096, e.change))
	mux.HandleFunc("GET "+actualPath, e.reportActual)
	mux.HandleFunc("PUT "+actualPath, changer(e, 2*contacts.MaxEncodedBytes, e.setActual))
	want := []byte("Bearer " + e.folder.Token)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), want) != 1 {
			http.Error(w, "this needs the control token of this emulator's network", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
