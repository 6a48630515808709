package folder

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
)

// replacedFile lists the admin folder's earlier tokens, which stay valid until they expire. They
// were issued without asking an outpost, so this may be the only record of the ids needed to
// revoke them.
const replacedFile = "replaced-tokens.toml"

type replacedTokens struct {
	Tokens []replacedToken `toml:"token"`
}

type replacedToken struct {
	ID      string    `toml:"id"`
	Outpost string    `toml:"outpost"`
	Expires time.Time `toml:"expires"`
}

// AdminToken describes an operator token that the admin folder holds or once held.
type AdminToken struct {
	ID      token.ID
	Expires time.Time
	Current bool
}

// Tokens lists an outpost's tokens of the admin folder, oldest first.
func (a *Admin) Tokens(home entry.Outpost) ([]AdminToken, error) {
	var replaced replacedTokens
	if err := readOptional(filepath.Join(a.Dir, replacedFile), &replaced); err != nil {
		return nil, err
	}
	current, err := a.currentToken(home)
	if err != nil {
		return nil, err
	}
	var tokens []AdminToken
	for _, t := range replaced.Tokens {
		id, err := token.ParseID(t.ID)
		if err != nil {
			return nil, err
		}
		if t.Outpost == a.Network.Name(home) && (current == nil || id != current.ID) {
			tokens = append(tokens, AdminToken{ID: id, Expires: t.Expires})
		}
	}
	if current != nil {
		tokens = append(tokens, AdminToken{ID: current.ID, Expires: current.Expires, Current: true})
	}
	return tokens, nil
}

// currentToken returns nil if the outpost's token file is missing or damaged. Renewing the token
// repairs that.
func (a *Admin) currentToken(home entry.Outpost) (*token.Claims, error) {
	text, err := os.ReadFile(a.TokenPath(home))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if claims, err := token.Peek(a.Network, string(text)); err == nil {
		return claims, nil
	}
	return nil, nil
}

// RenewTokens renews every outpost's operator token.
func (a *Admin) RenewTokens() error {
	for home := range entry.Outpost(len(a.Network.Outposts)) {
		if err := a.RenewToken(home); err != nil {
			return err
		}
	}
	return nil
}

// RenewToken writes a new operator token for an outpost, which lasts as long as
// a certificate. The old one stays good until it expires or is revoked.
func (a *Admin) RenewToken(home entry.Outpost) error {
	old, err := a.currentToken(home)
	if err == nil && old != nil {
		err = a.recordReplaced(replacedToken{old.ID.String(), a.Network.Name(home), old.Expires.UTC()})
	}
	if err != nil {
		return err
	}
	text, err := a.IssueToken(token.Claims{Role: token.Operator, Home: home, Expires: time.Now().Add(CertificateLife)})
	if err != nil {
		return err
	}
	return WriteFile(a.TokenPath(home), []byte(text+"\n"))
}

func (a *Admin) recordReplaced(t replacedToken) error {
	path := filepath.Join(a.Dir, replacedFile)
	var replaced replacedTokens
	if err := readOptional(path, &replaced); err != nil {
		return err
	}
	replaced.Tokens = append(slices.DeleteFunc(replaced.Tokens, func(other replacedToken) bool { return other.ID == t.ID }), t)
	return WriteTOML(path, replaced)
}
