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

	"meridian.example/meridian/internal/base/contacts"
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
	url := network.Origin(admin.Network.Emulator.Control)
	return &Control{url, admin.EmulatorToken(), &http.Client{Transport: transport, Timeout: 20 * time.Second}}, nil
}

// Links reports every link, in the order of the network file.
func (c *Control) Links(ctx context.Context) (states []LinkState, err error) {
	err = c.call(ctx, http.MethodGet, linksPath, nil, &states)
	return states, err
}

// Change returns once the change is in force.
func (c *Control) Change(ctx context.Context, change Change) error {
	return c.call(ctx, http.MethodPost, linksPath, change, new([]LinkState))
}

// Follow makes the links keep to a plan, in place of any earlier one. The anchor is the network's.
func (c *Control) Follow(ctx context.Context, plan *contacts.Plan, anchor folder.Anchor) error {
	return c.call(ctx, http.MethodPut, actualPath, actualContacts{plan.Encoded(), anchor}, new([]LinkState))
}

// ActualContacts gives the plan that the links keep to, or nil.
func (c *Control) ActualContacts(ctx context.Context) (*contacts.Plan, error) {
	var actual actualContacts
	if err := c.call(ctx, http.MethodGet, actualPath, nil, &actual); err != nil || len(actual.Plan) == 0 {
		return nil, err
	}
	return contacts.Decode(actual.Plan)
}

func (c *Control) call(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, &encoded)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return fmt.Errorf("can't reach the emulator: %w", err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxControlBody))
	if err != nil {
		return fmt.Errorf("read the emulator's answer: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the emulator refused: %s", bytes.TrimSpace(answer))
	}
	if err := json.Unmarshal(answer, result); err != nil {
		return fmt.Errorf("read the emulator's answer: %w", err)
	}
	return nil
}
