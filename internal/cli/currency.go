package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/base/network"
)

// currencyCode is a flag or an argument that names a currency which the ledger can keep.
type currencyCode network.Currency

func (c *currencyCode) UnmarshalText(text []byte) error {
	code, err := network.ParseCurrency(string(text))
	*c = currencyCode(code)
	return err
}

// currencyLabel is a flag that only labels amounts, so any code will do.
type currencyLabel currencyCode

func (c *currencyLabel) UnmarshalText(text []byte) error {
	if *c = currencyLabel(strings.ToUpper(string(text))); !network.IsCurrencyCode(string(*c)) {
		return fmt.Errorf("%.20q is not a code of three letters, such as EUR", text)
	}
	return nil
}

// expect fails if the flag is given, and the network's currency is another or has no code.
func (c currencyCode) expect(n *network.Network) error {
	if c != "" && network.Currency(c) != n.Currency {
		return fmt.Errorf("--currency says that amounts are %w", n.Currency.Refuse(string(c)))
	}
	return nil
}

// currencyFlag is embedded in the commands that make a network.
type currencyFlag struct {
	Currency currencyCode `placeholder:"CODE" help:"The network's currency, such as EUR, which never changes. Without one, files that name a currency are refused."`
}

// name gives a copy of n that has the flag's currency.
func (f currencyFlag) name(n *network.Network) (*network.Network, error) {
	return n.WithCurrency(network.Currency(f.Currency))
}

type currencyCommand struct {
	Code currencyCode `arg:"" optional:"" help:"A code of ISO 4217 with two decimals, such as EUR."`
}

func (*currencyCommand) Help() string {
	return `With a code, it names the currency of a network that has none. That is for good, and converts nothing. It needs the admin folder. On separate machines, then copy that folder's network.toml to any other admin folder, and to each replica's folder once its outpost runs this release.

Examples:

	meridian currency
	meridian currency EUR`
}

type currencyReport struct {
	Currency string `json:"currency"`
	// CopyTo has the replicas whose folders are on other machines.
	CopyTo []string `json:"copy_to,omitempty"`
}

func (c *currencyCommand) Run(ctx context.Context, env *Env) error {
	var r currencyReport
	if c.Code != "" {
		l, err := env.adminLab()
		if err != nil {
			return err
		}
		if r.CopyTo, err = l.NameCurrency(ctx, network.Currency(c.Code)); err != nil {
			return err
		}
		r.Currency = string(c.Code)
	} else if n, err := env.Network(ctx); err != nil {
		return err
	} else {
		r.Currency = string(n.Currency)
	}
	return env.Print(r, r.write)
}

func (r currencyReport) write(w io.Writer) {
	if r.Currency == "" {
		fmt.Fprintln(w, "The network has not named its currency. An operator does that once, with `meridian currency CODE`.")
		return
	}
	fmt.Fprintf(w, "The network's currency is %s.\n", r.Currency)
	if len(r.CopyTo) > 0 {
		fmt.Fprintf(w, "Now copy the admin folder's network.toml to the folders of %s, once they run this release. They need no restart.\n", strings.Join(r.CopyTo, ", "))
	}
}
