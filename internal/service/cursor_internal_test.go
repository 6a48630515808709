package service

import (
	"encoding/base64"
	"errors"
	"regexp"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestAPageOfTokensNamesItsOutpost(t *testing.T) {
	const id = "bf00112233445566"
	here := &wording{&local{net: fixed(&network.Network{ID: "real"})}}
	page := here.pageAfterToken(id)
	for _, page := range []string{page, id} {
		if after, err := here.tokenBeforePage(page); err != nil || after.String() != id {
			t.Errorf("%s goes on after %v: %v", page, after, err)
		}
	}
	for _, other := range []*wording{{&local{net: here.net, home: 1}}, {&local{net: fixed(&network.Network{ID: "rehearsal"})}}} {
		if _, err := other.tokenBeforePage(page); !errors.Is(err, ledger.ErrBadCursor) {
			t.Errorf("outpost %d of %s gave %v", other.home, other.net().ID, err)
		}
	}
}

func TestAPageKeepsItsPeriod(t *testing.T) {
	open := (&wording{&local{net: fixed(&network.Network{ID: "real"})}}).pageLabel(1)
	march := open
	march.period.Since.Position = 4
	if at, err := resume(cursor{label: march, place: []byte("s")}.encode(), open); err != nil || at.period != march.period {
		t.Errorf("the next page is of %+v: %v", at.period, err)
	}
}

func TestACursorWithNoLabelIsRefusedWithOneToUseInItsPlace(t *testing.T) {
	read := (&wording{&local{net: fixed(&network.Network{ID: "real"})}}).feedLabel(1)
	old, err := resume(base64.RawURLEncoding.EncodeToString([]byte("f123")), read)
	if err != nil || !errors.Is(old.trusted(), ledger.ErrBadCursor) {
		t.Fatalf("it gave %v, and then %v", err, old.trusted())
	}
	offered := regexp.MustCompile(`use (\S+) in its place`).FindStringSubmatch(old.trusted().Error())[1]
	if at, err := resume(offered, read); err != nil || at.trusted() != nil || string(at.place) != "f123" {
		t.Errorf("the one in its place gave %+v, %v", at, err)
	}
}

func fixed(n *network.Network) func() *network.Network { return func() *network.Network { return n } }
