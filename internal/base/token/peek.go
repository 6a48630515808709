package token

import (
	"errors"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"meridian.example/meridian/internal/base/network"
)

// Peek reads a token's claims WITHOUT checking its signature or
// expiry. It tells the token's own holder where to call, and grants nothing.
func Peek(net *network.Network, text string) (*Claims, error) {
	var p payload
	parsed, _, err := parser.ParseUnverified(strings.TrimSpace(text), &p)
	switch {
	case err != nil || len(p.Audience) != 1:
		return nil, errors.New("it is not a token, or is cut short")
	case p.Issuer != net.ID:
		return nil, errors.New("the token is for another network")
	}
	c := p.claims()
	c.ByAdmin = parsed.Method == jwt.SigningMethodEdDSA
	if p.ExpiresAt != nil {
		c.Expires = p.ExpiresAt.Time
	}
	if c.ID, err = ParseID(p.ID); err != nil {
		return nil, err
	}
	if c.Home, err = net.Outpost(p.Audience[0]); err == nil && p.Subject != "" {
		c.Account, err = net.ParseAccount(p.Subject)
	}
	return c, err
}
