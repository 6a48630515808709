package token

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// Why a token is not accepted.
var (
	ErrInvalid = errors.New("the token is not valid here")
	ErrExpired = errors.New("the token has expired")
	ErrEnded   = errors.New("the token was ended by a change of this outpost's keys; ask an operator for a new one")
	ErrLater   = errors.New("the token names a key that this replica has not been given; try another replica")
)

const (
	version     = 1
	linkVersion = 2       // so that a release which knows of no links never takes one for a token
	maxBytes    = 2048    // of a token
	maxCached   = 1 << 15 // about 15 MB
)

// Authority issues and verifies the tokens of one outpost. It is safe for concurrent use.
type Authority struct {
	net  *network.Network
	home entry.Outpost
	keys *keyring.Ring
	// idKey never changes, so a request that is repeated after a rotation still gets the same ID.
	idKey keyring.Secret

	// Parsing a JWT costs about as much as the rest of a call. Only tokens with
	// a good signature get in, so strangers cannot fill the cache.
	cache  sync.Map // text -> *Claims
	cached atomic.Int64
}

// NewAuthority follows the keys in a ring.
func NewAuthority(net *network.Network, home entry.Outpost, keys *keyring.Ring) *Authority {
	return &Authority{net: net, home: home, keys: keys, idKey: keys.View().TokenKey(0)}
}

// payload is a token's JSON. The issuer is the network, and the audience the outpost.
type payload struct {
	jwt.RegisteredClaims
	Version    int                `json:"v"`
	Role       Role               `json:"role"`
	Bank       entry.Bank         `json:"bank,omitzero"`
	ReadOnly   bool               `json:"ro,omitempty"`
	Person     string             `json:"person,omitempty"`
	Share      Share              `json:"share,omitzero"`
	Recorded   bool               `json:"rec,omitempty"`
	Life       entry.Incarnation  `json:"life,omitempty"`
	Direct     bool               `json:"direct,omitempty"`
	Generation keyring.Generation `json:"gen,omitempty"`
}

// claims gives those that need no parsing.
func (p *payload) claims() *Claims {
	return &Claims{Role: p.Role, Bank: p.Bank, ReadOnly: p.ReadOnly, Person: p.Person, Share: p.Share, Recorded: p.Recorded, Life: p.Life, Direct: p.Direct, Link: p.Version == linkVersion, Generation: p.Generation}
}

// Issue signs a token with the claims c, and returns its text and its full claims. It ignores
// c.Home and uses the authority's own outpost. The ID is random unless c has one.
func (a *Authority) Issue(c Claims) (string, Claims, error) {
	keys := a.keys.View()
	c.Home, c.Generation = a.home, keys.Signing()
	return Sign(a.net, c, keys.TokenKey(c.Generation))
}

// Sign is Issue for a caller that has the token key of c.Generation at c.Home.
func Sign(net *network.Network, c Claims, key keyring.Secret) (string, Claims, error) {
	return sign(net, c, jwt.SigningMethodHS256, key[:])
}

// SignAsAdmin is Sign with the outpost's admin key.
func SignAsAdmin(net *network.Network, c Claims, key ed25519.PrivateKey) (string, Claims, error) {
	return sign(net, c, jwt.SigningMethodEdDSA, key)
}

func sign(net *network.Network, c Claims, method jwt.SigningMethod, key any) (string, Claims, error) {
	if c.ID == 0 {
		c.ID = newID()
	}
	c.ByAdmin, c.Expires = method == jwt.SigningMethodEdDSA, c.Expires.Truncate(time.Second)
	if err := c.check(); err != nil {
		return "", Claims{}, err
	}
	v := version
	if c.Link {
		v = linkVersion
	}
	text, err := jwt.NewWithClaims(method, payload{
		RegisteredClaims: jwt.RegisteredClaims{
			ID:        c.ID.String(),
			Issuer:    net.ID,
			Audience:  jwt.ClaimStrings{net.Name(c.Home)},
			Subject:   net.FormatAccount(c.Account),
			ExpiresAt: jwt.NewNumericDate(c.Expires),
		},
		Version:    v,
		Role:       c.Role,
		Bank:       c.Bank,
		ReadOnly:   c.ReadOnly,
		Person:     c.Person,
		Share:      c.Share,
		Recorded:   c.Recorded,
		Life:       c.Life,
		Direct:     c.Direct,
		Generation: c.Generation,
	}).SignedString(key)
	return text, c, err
}

// Sender is the "by" of IDFor that all of one bank's tokens share, as do all that admin folders have signed.
// It changes only when a rotation ends every token. An operator's token that the outpost issued stands for itself.
func (a *Authority) Sender(c *Claims) ID {
	if c.Role != Bank && c.Recorded {
		return c.ID
	}
	return a.IDFor(0, fmt.Appendf(nil, "sender %s %d %d", c.Role, c.Bank.ID, a.keys.View().Oldest))
}

// IDFor derives the ID of the token that a request asks for. Every replica derives the same
// ID, and no caller can craft a request that gives another token's ID.
func (a *Authority) IDFor(by ID, request []byte) ID {
	mac := hmac.New(sha256.New, a.idKey[:])
	fmt.Fprintf(mac, "token id %s %s", by, request) // no JWT starts like this
	return ID(binary.LittleEndian.Uint64(mac.Sum(nil)) | 1)
}

// IDsFor is IDFor for a request of up to 1,024 tokens. Their IDs rise, and begin with the same 20 bits,
// so that their records lie together. The last 34 bits differ at random, so that a slip of the hand or a Tally's sum confuses no two.
func (a *Authority) IDsFor(by ID, request []byte, count int) []ID {
	mac := hmac.New(sha256.New, a.idKey[:])
	fmt.Fprintf(mac, "token ids %s %s", by, request)
	random := rand.NewChaCha8([sha256.Size]byte(mac.Sum(nil)))
	ids, start := make([]ID, count), random.Uint64()<<44
	for i := range ids {
		ids[i] = ID(start | uint64(i)<<34 | random.Uint64()>>30 | 1)
	}
	return ids
}

// Verify checks a token's signature and expiry. The claims are shared and read-only.
func (a *Authority) Verify(text string, now time.Time) (*Claims, error) {
	var c *Claims
	if hit, ok := a.cache.Load(text); ok {
		c = hit.(*Claims)
	} else {
		var err error
		if c, err = a.parse(text); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if a.cached.Add(1) > maxCached {
			a.cached.Store(0)
			a.cache.Clear()
		}
		a.cache.Store(strings.Clone(text), c)
	}
	if a.Ended(c) {
		return nil, ErrEnded
	}
	if !now.Before(c.Expires) {
		return nil, fmt.Errorf("%w, at %s; ask an operator for a new one", ErrExpired, c.Expires.UTC().Format(time.RFC3339))
	}
	return c, nil
}

// Ended reports whether a rotation has ended all the tokens of this one's generation.
func (a *Authority) Ended(c *Claims) bool {
	return c.Generation < a.keys.View().Oldest && (!c.ByAdmin || !c.Direct)
}

// EndedUnissued reports whether rotations have ended a token that the outpost has no record of issuing, such as an admin folder's.
func EndedUnissued(signed keyring.Generation, byAdmin bool, oldest, inUse keyring.Generation) bool {
	return signed < oldest || !byAdmin && signed < inUse
}

// Generations gives the oldest one whose tokens can be good, and the one that the outpost signs with.
func (a *Authority) Generations() (oldest, inUse keyring.Generation) {
	keys := a.keys.View()
	return keys.Oldest, keys.InUse
}

// Superseded reports whether a token was signed with a key that the outpost no longer signs with. An old
// disk has that key, so the caller must accept the token only if the outpost has a record of issuing it.
func (a *Authority) Superseded(c *Claims) bool {
	return !c.ByAdmin && c.Generation < a.keys.View().InUse
}

var parser = jwt.NewParser(
	jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg(), jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithStrictDecoding(),
	jwt.WithoutClaimsValidation(), // Verify checks expiry, for cached tokens too
)

func (a *Authority) keyFor(method jwt.SigningMethod, g keyring.Generation) (any, error) {
	keys := a.keys.View()
	switch {
	case method == jwt.SigningMethodEdDSA:
		return keys.AdminKey(), nil
	case g > keys.Held:
		return nil, ErrLater
	}
	key := keys.TokenKey(g)
	return key[:], nil
}

func (a *Authority) parse(text string) (*Claims, error) {
	if len(text) > maxBytes {
		return nil, errors.New("it is too long")
	}
	var p payload
	parsed, err := parser.ParseWithClaims(text, &p, func(t *jwt.Token) (any, error) { return a.keyFor(t.Method, p.Generation) })
	here := a.net.Name(a.home)
	switch {
	case errors.Is(err, jwt.ErrTokenMalformed):
		return nil, errors.New("it is malformed, perhaps cut short")
	case p.Issuer != a.net.ID:
		return nil, errors.New("it is for another network")
	case !slices.Equal(p.Audience, jwt.ClaimStrings{here}):
		return nil, fmt.Errorf("it is for %q, and this is %s", strings.Join(p.Audience, ","), here)
	case errors.Is(err, ErrLater):
		return nil, ErrLater
	case err != nil:
		return nil, errors.New("its signature is wrong")
	case p.Version != version && p.Version != linkVersion:
		return nil, fmt.Errorf("it has version %d, and this release reads up to version %d", p.Version, linkVersion)
	case p.ExpiresAt == nil:
		return nil, errors.New("it has no expiry")
	}
	c := p.claims()
	c.Home, c.Expires, c.ByAdmin = a.home, p.ExpiresAt.Time, parsed.Method == jwt.SigningMethodEdDSA
	if c.ID, err = ParseID(p.ID); err != nil {
		return nil, err
	}
	if p.Subject != "" {
		if c.Account, err = a.net.ParseAccount(p.Subject); err != nil {
			return nil, err
		}
	}
	return c, c.check()
}
