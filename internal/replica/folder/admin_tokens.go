package folder

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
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
	ID         string             `toml:"id"`
	Outpost    string             `toml:"outpost"`
	Expires    time.Time          `toml:"expires"`
	Life       string             `toml:"life,omitempty"` // in hexadecimal, since a TOML integer has only 63 bits
	Generation keyring.Generation `toml:"generation,omitempty"`
	ByAdmin    bool               `toml:"by_admin,omitempty"`
}

// AdminToken describes an operator token that the admin folder holds or once held.
type AdminToken struct {
	ID      token.ID
	Expires time.Time
	Life    entry.Incarnation
	Current bool
	// Generation and ByAdmin are as in token.Claims.
	Generation keyring.Generation
	ByAdmin    bool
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
		life, err := strconv.ParseUint(cmp.Or(t.Life, "0"), 16, 64)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", replacedFile, err)
		}
		if t.Outpost == a.Network.Name(home) && (current == nil || id != current.ID) {
			tokens = append(tokens, AdminToken{ID: id, Expires: t.Expires, Life: entry.Incarnation(life), Generation: t.Generation, ByAdmin: t.ByAdmin})
		}
	}
	if current != nil {
		tokens = append(tokens, AdminToken{ID: current.ID, Expires: current.Expires, Life: current.Life, Current: true, Generation: current.Generation, ByAdmin: current.ByAdmin})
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
	for _, home := range a.Held() {
		if err := a.noteIfUnfurnished(home); err != nil {
			return err
		}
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
	if err != nil {
		return err
	}
	return a.RenewTokenFor(home, cmp.Or(old, &token.Claims{}).Life)
}

// RenewTokenFor is RenewToken for an outpost where the restore named by life has ended every token.
func (a *Admin) RenewTokenFor(home entry.Outpost, life entry.Incarnation) error {
	return a.ReplaceToken(OperatorClaims(home, life))
}

// OperatorClaims describes an operator's token that lasts as long as a certificate.
func OperatorClaims(home entry.Outpost, life entry.Incarnation) token.Claims {
	return token.Claims{Role: token.Operator, Home: home, Expires: time.Now().Add(CertificateLife).Truncate(time.Second), Life: life}
}

// ReplaceToken signs a token, and makes it the folder's own for its outpost.
func (a *Admin) ReplaceToken(claims token.Claims) error {
	home := claims.Home
	old, err := a.currentToken(home)
	if err == nil && old != nil {
		err = a.recordReplaced(home, old)
	}
	if err != nil {
		return err
	}
	return writeOperatorToken(a.TokenPath(home), a.IssueToken, claims)
}

// WriteOperatorToken is ReplaceToken on a machine with no admin folder. It gives the file's path.
func (r *Replica) WriteOperatorToken(claims token.Claims) (string, error) {
	path := filepath.Join(r.Dir, r.Network.Name(r.Home)+".token")
	return path, writeOperatorToken(path, r.issueToken, claims)
}

// SigningGeneration is the generation of the tokens that this folder signs.
func (r *Replica) SigningGeneration() keyring.Generation { return r.Keys.View().Signing() }

func writeOperatorToken(path string, issue func(token.Claims) (string, error), claims token.Claims) error {
	text, err := issue(claims)
	if err != nil {
		return err
	}
	return writeOwn(path, []byte(text+"\n"))
}

// DirectToken is an outpost's operator token signed again as token.Claims.Direct, so the caller
// must never store or show it. It keeps the file's id, which logs name and a revocation ends.
func (a *Admin) DirectToken(home entry.Outpost) (string, error) {
	claims, err := a.tokenClaims(home)
	if err != nil {
		return "", err
	}
	return a.IssueToken(token.Claims{ID: claims.ID, Role: token.Operator, Home: home, Expires: claims.Expires, Direct: true})
}

// DirectToken signs a token that is token.Claims.Direct, so the caller must never store or show it.
func (r *Replica) DirectToken(role token.Role) (string, error) {
	// A long life costs nothing here, and the outpost's clock may be far from this machine's.
	return r.issueToken(token.Claims{Role: role, Home: r.Home, Expires: time.Now().Add(CertificateLife), Direct: true})
}

// linkLife is short, because the outpost can't list a link of the admin folder until it is used.
const linkLife = 24 * time.Hour

// LinkCode signs the code of a sign-in link for an outpost's operator.
func (a *Admin) LinkCode(home entry.Outpost) (string, error) {
	claims, err := a.tokenClaims(home)
	if err != nil {
		return "", err
	}
	return a.IssueToken(token.Claims{Role: token.Operator, Home: home, Expires: time.Now().Add(linkLife), Life: claims.Life, Link: true})
}

// tokenClaims reads an outpost's operator token.
func (a *Admin) tokenClaims(home entry.Outpost) (*token.Claims, error) {
	if err := a.checkHolds(home); err != nil {
		return nil, err
	}
	text, err := a.Token(home)
	if err != nil {
		return nil, err
	}
	claims, err := token.Peek(a.Network, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; `meridian certs renew` writes a new one", a.TokenPath(home), err)
	}
	return claims, nil
}

// IssueToken signs a token for claims.Home without asking the outpost, which
// therefore doesn't list it.
func (a *Admin) IssueToken(claims token.Claims) (string, error) {
	if err := a.checkHolds(claims.Home); err != nil {
		return "", err
	}
	last, err := a.LastRotation(claims.Home)
	if err != nil {
		return "", err
	}
	keys, text := a.signerAt(claims.Home), ""
	claims.Generation = last.Generation
	// Any rotation has given the admin key's name to the replicas. Its signature costs more to check, so only operators get it.
	if claims.Operates() && (a.named || last.Generation > 0) {
		text, _, err = token.SignAsAdmin(a.Network, claims, keys.Signer())
	} else {
		text, _, err = token.Sign(a.Network, claims, keys.TokenKey(last.Generation))
	}
	return text, err
}

// SignWithAdminKeys is for a caller that has found that the replicas know the admin key, although this folder has rotated nothing.
// It lasts as long as the process, and must not be called beside other methods.
func (a *Admin) SignWithAdminKeys() { a.named = true }

func (r *Replica) issueToken(claims token.Claims) (string, error) {
	text, _, err := token.NewAuthority(r.Network, r.Home, r.Keys).Issue(claims)
	return text, err
}

func (a *Admin) recordReplaced(home entry.Outpost, old *token.Claims) error {
	t := replacedToken{ID: old.ID.String(), Outpost: a.Network.Name(home), Expires: old.Expires.UTC(), Generation: old.Generation, ByAdmin: old.ByAdmin}
	if old.Life != 0 {
		t.Life = strconv.FormatUint(uint64(old.Life), 16)
	}
	path := filepath.Join(a.Dir, replacedFile)
	var replaced replacedTokens
	if err := readOptional(path, &replaced); err != nil {
		return err
	}
	replaced.Tokens = append(slices.DeleteFunc(replaced.Tokens, func(other replacedToken) bool { return other.ID == t.ID }), t)
	return WriteTOML(path, replaced)
}
