package network_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestANetworkTakesOnlyACurrencyWithTwoDecimals(t *testing.T) {
	for text, want := range map[string]string{"eur": "EUR <nil>", "HUF": "HUF <nil>", "JPY": "has 0 decimals", "KWD": "has 3 decimals", "ERU": "not a currency", "XXX": "not a currency", "": "not a currency"} {
		if code, err := network.ParseCurrency(text); !strings.Contains(fmt.Sprint(code, " ", err), want) {
			t.Errorf("%q: got %q, %v, want %s", text, code, err, want)
		}
	}
	// HRK has been withdrawn.
	for code, starts := range map[string]bool{"EUR": true, "HRK": true, "JPY": false, "eur": false} {
		n, err := network.Parse(fmt.Appendf(nil, "currency = %q\n[[outpost]]\nname = \"mars\"\n", code))
		if (err == nil) != starts || starts && n.Currency != network.Currency(code) {
			t.Errorf("a file in %s gave %v, %v", code, n, err)
		}
	}
}
