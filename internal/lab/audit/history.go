// Package audit fetches outposts' final histories through the API, and has
// package check replay them.
package audit

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
)

// History fixes what is final at an outpost now as the history to check, and
// tells the checker the hash that the outpost gives for it.
func History(ctx context.Context, checker *check.Checker, n *network.Network, at entry.Outpost, c *client.Client) (check.History, error) {
	end, err := c.GetHash(ctx, &api.GetHashRequest{})
	if err != nil {
		return check.History{}, err
	}
	hash, err := ParseHash(end.Hash)
	if err != nil {
		return check.History{}, err
	}
	checker.SawHash(n.Name(at), entry.Position(end.Position), hash)
	return check.History{
		Outpost: at,
		Length:  entry.Position(end.Position),
		Open: func(ctx context.Context) (io.ReadCloser, error) {
			return export(ctx, c, 0, end.Position, n.Outposts[at].Remote()), nil
		},
		Part: func(ctx context.Context, after, until entry.Position) (io.ReadCloser, error) {
			return export(ctx, c, uint64(after), uint64(until), n.Outposts[at].Remote()), nil
		},
	}, nil
}

// ParseHash reads a history hash in hexadecimal.
func ParseHash(text string) (entry.Hash, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(entry.Hash{}) {
		return entry.Hash{}, fmt.Errorf("%q is not a hash of 64 hexadecimal digits", text)
	}
	return entry.Hash(raw), nil
}
