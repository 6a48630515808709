package token

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

var (
	now    = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	mars42 = entry.NewAccount(network.Mars, 42)
)

func authority(t testing.TB, id string, home entry.Outpost, key byte) *Authority {
	t.Helper()
	net := network.Reference()
	net.ID = id
	ring, err := keyring.New(keyring.Secrets{First: keyring.Secret{key}})
	if err != nil {
		t.Fatal(err)
	}
	return NewAuthority(net, home, ring)
}

func issue(t testing.TB, a *Authority, c Claims) (string, Claims) {
	t.Helper()
	c.Expires = now.Add(time.Hour)
	text, c, err := a.Issue(c)
	if err != nil {
		t.Fatal(err)
	}
	return text, c
}

func TestCachedTokenStillExpires(t *testing.T) {
	a := authority(t, "net", network.Mars, 1)
	text, want := issue(t, a, Claims{Role: Holder, Account: mars42, ReadOnly: true})
	for range 2 {
		got, err := a.Verify(text, want.Expires.Add(-1))
		if err != nil || got.ID != want.ID || got.Role != Holder || got.Account != mars42 || !got.ReadOnly || !got.Expires.Equal(want.Expires) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	}
	if _, err := a.Verify(text, want.Expires); !errors.Is(err, ErrExpired) {
		t.Fatalf("at its expiry: %v", err)
	}
}

func TestForeignAndAlteredTokens(t *testing.T) {
	a := authority(t, "net", network.Mars, 1)
	by := func(other *Authority) string {
		text, _ := issue(t, other, Claims{Role: Operator})
		return text
	}
	signed := func(method jwt.SigningMethod, key any, change func(*payload)) string {
		p := payload{Version: version, Role: Operator, RegisteredClaims: jwt.RegisteredClaims{
			ID: ID(1).String(), Issuer: "net", Audience: []string{"mars"}, ExpiresAt: jwt.NewNumericDate(now.Add(time.Hour)),
		}}
		change(&p)
		text, err := jwt.NewWithClaims(method, p).SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	holder, _ := issue(t, a, Claims{Role: Holder, Account: mars42})
	operator := by(a)
	for name, c := range map[string]struct{ text, want string }{
		"another key":     {by(authority(t, "net", network.Mars, 2)), "signature"},
		"another outpost": {by(authority(t, "net", network.Luna, 1)), `for "luna"`},
		"another network": {by(authority(t, "other", network.Mars, 1)), "another network"},
		"swapped claims":  {operator[:strings.LastIndex(operator, ".")] + holder[strings.LastIndex(holder, "."):], "signature"},
		"cut short":       {operator[:40], "malformed"},
		"unsigned":        {signed(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, func(*payload) {}), "signature"},
		"later version":   {signed(jwt.SigningMethodHS256, a.idKey[:], func(p *payload) { p.Version = linkVersion + 1 }), "version 3"},
		"no expiry":       {signed(jwt.SigningMethodHS256, a.idKey[:], func(p *payload) { p.ExpiresAt = nil }), "no expiry"},
		"unknown role":    {signed(jwt.SigningMethodHS256, a.idKey[:], func(p *payload) { p.Role = "root" }), "no role"},
	} {
		if _, err := a.Verify(c.text, now); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestClaimsThatMakeNoSense(t *testing.T) {
	a := authority(t, "net", network.Luna, 1)
	for _, c := range []Claims{
		{Role: Holder},
		{Role: Holder, Account: mars42},
		{Role: Operator, ReadOnly: true},
		{Role: Gateway, Account: entry.NewAccount(network.Luna, 1)},
		{},
	} {
		if _, _, err := a.Issue(c); err == nil {
			t.Errorf("issued %+v", c)
		}
	}
}

func FuzzVerify(f *testing.F) {
	a := authority(f, "net", network.Mars, 1)
	forged, _ := issue(f, authority(f, "net", network.Mars, 2), Claims{Role: Operator})
	f.Add(forged)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := a.Verify(text, now); !errors.Is(err, ErrInvalid) {
			t.Fatalf("%q: %v", text, err)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	a := authority(b, "net", network.Mars, 1)
	text, _ := issue(b, a, Claims{Role: Gateway})
	for name, verify := range map[string]func() (*Claims, error){
		"cached": func() (*Claims, error) { return a.Verify(text, now) },
		"parsed": func() (*Claims, error) { return a.parse(text) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := verify(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
