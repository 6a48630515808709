package emulator

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
)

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
