package service

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func TestAPageOfTokensNamesItsOutpost(t *testing.T) {
	const id = "bf00112233445566"
	here := &service{net: &network.Network{ID: "real"}}
	if page := here.pageAfterToken(id, ledger.Format2); page != id {
		t.Errorf("in format 2 the page is %q", page)
	}
	page := here.pageAfterToken(id, ledger.Format3)
	for _, page := range []string{page, id} {
		if after, err := here.tokenBeforePage(page); err != nil || after.String() != id {
			t.Errorf("%s goes on after %v: %v", page, after, err)
		}
	}
	for _, other := range []*service{{net: here.net, home: 1}, {net: &network.Network{ID: "rehearsal"}}} {
		if _, err := other.tokenBeforePage(page); !errors.Is(err, ledger.ErrBadCursor) {
			t.Errorf("outpost %d of %s gave %v", other.home, other.net.ID, err)
		}
	}
}

func TestAPageKeepsItsPeriodInEveryFormat(t *testing.T) {
	open := (&service{net: &network.Network{ID: "real"}}).pageLabel(1)
	march := open
	march.period.Since.Position = 4
	for format := ledger.Format1; format <= ledger.NewestFormat; format++ {
		if at, err := resume(cursor{label: march, place: []byte("s")}.encode(format), open); err != nil || at.period != march.period {
			t.Errorf("in format %d the next page is of %+v: %v", format, at.period, err)
		}
	}
}
