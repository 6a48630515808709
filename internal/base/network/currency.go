package network

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/bojanz/currency"

	"meridian.example/meridian/api"
)

// Currency is a code of ISO 4217. It is empty for a network that has not named its currency.
type Currency string

// NoCurrency is the standard's code for money that has none.
const NoCurrency = "XXX"

// ParseCurrency reads the code that a network is to be given, in either letter case.
func ParseCurrency(text string) (Currency, error) {
	code := strings.ToUpper(text)
	if code == "" || !currency.IsValid(code) {
		return "", fmt.Errorf("%.20q is not a currency of ISO 4217, such as EUR", text)
	}
	return Currency(code), Currency(code).check()
}

var currencyShape = regexp.MustCompile(`^[A-Z]{3}$`)

// IsCurrencyCode reports whether a text has the form of a code.
func IsCurrencyCode(text string) bool { return currencyShape.MatchString(text) }

// check lets an unknown code pass, since a network must still start after the standard has withdrawn its currency.
func (c Currency) check() error {
	if c != "" && !IsCurrencyCode(string(c)) {
		return fmt.Errorf("currency is %.20q; it must be three capital letters, such as EUR", string(c))
	}
	if digits, known := currency.GetDigits(string(c)); known && digits != api.Decimals {
		return fmt.Errorf("the currency %s has %d decimals, and the ledger can only keep one that has %d", c, digits, api.Decimals)
	}
	return nil
}

// Code is what a statement calls the currency.
func (c Currency) Code() string { return cmp.Or(string(c), NoCurrency) }

// Refuse says why amounts that are marked with another code or sign can't be taken. It reads on from "the amount is".
func (c Currency) Refuse(other string) error {
	if c == "" {
		return fmt.Errorf("in %s, and the network has not named its currency; an operator does that once, with `meridian currency CODE`, or with --currency when making the network", other)
	}
	return fmt.Errorf("in %s and not in %s, the network's currency; the ledger converts nothing", other, c)
}

// WithCurrency gives a copy of n that has this currency. An empty one changes nothing.
func (n *Network) WithCurrency(c Currency) (*Network, error) {
	if c != "" && n.Currency != "" && c != n.Currency {
		return nil, fmt.Errorf("the network's currency is %s, and can't be changed to %s", n.Currency, c)
	}
	named := n.Clone()
	named.Currency = cmp.Or(c, n.Currency)
	return named, nil
}
