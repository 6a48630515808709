package emulator

import (
	"bytes"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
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

// Change sets some of the weather on some links. What is nil stays as it is.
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

// Control is a client of a running emulator, on this machine or another.
type Control struct {
	url, token string
	http       *http.Client
}

// Dial prepares a Control for an admin folder's network. It does not connect yet.
func Dial(admin *folder.Admin) (*Control, error) {
	if admin.Network.Emulator == nil {
		return nil, errors.New("this is a production network: it has no emulator, and no faults can be switched on")
	}
	roots, err := admin.CA()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	url := network.Origin(admin.Network.Emulator.Control) + controlPath
	return &Control{url, admin.EmulatorToken(), &http.Client{Transport: transport, Timeout: 20 * time.Second}}, nil
}

// Links reports every link, in the order of the network file.
func (c *Control) Links(ctx context.Context) ([]LinkState, error) {
	return c.call(ctx, http.MethodGet, nil)
}

// Change returns once the change is in force.
func (c *Control) Change(ctx context.Context, change Change) error {
	body, err := json.Marshal(change)
	if err == nil {
		_, err = c.call(ctx, http.MethodPost, body)
	}
	return err
}

func (c *Control) call(ctx context.Context, method string, body []byte) ([]LinkState, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("can't reach the emulator: %w", err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxControlBody))
	if err != nil {
		return nil, fmt.Errorf("read the emulator's answer: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the emulator refused: %s", bytes.TrimSpace(answer))
	}
	var states []LinkState
	if err := json.Unmarshal(answer, &states); err != nil {
		return nil, fmt.Errorf("read the emulator's answer: %w", err)
	}
	return states, nil
}
