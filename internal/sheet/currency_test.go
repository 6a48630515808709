package sheet

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
)

func keeping(currency network.Currency) *network.Network {
	n := network.Reference()
	n.Currency = currency
	return n
}

func inEuros() *network.Network { return keeping("EUR") }

// expectCurrency checks that a file is read by a network in its own currency, and by no other.
func expectCurrency(t *testing.T, name, file string, own network.Currency) {
	t.Helper()
	for currency, want := range map[network.Currency]string{own: "<nil>", "THB": "and not in THB", "": "`meridian currency CODE`"} {
		got, _, err := Payments(strings.NewReader(file), keeping(currency), Options{})
		if (got != nil) != (currency == own) || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s, on a network in %q: got %v, %v, want %s", name, currency, got, err, want)
		}
	}
}

func TestAPain001IsPaidOnlyInTheNetworksCurrency(t *testing.T) {
	example, err := os.ReadFile("../../examples/pain001.xml")
	if err != nil {
		t.Fatal(err)
	}
	expectCurrency(t, "the example", string(example), "EUR")
	for code, pays := range map[string]bool{"JPY": false, network.NoCurrency: true} {
		if got, _, err := Payments(strings.NewReader(strings.ReplaceAll(string(example), "EUR", code)), keeping(""), Options{}); (got != nil) != pays {
			t.Errorf("%s on a network with no code: got %v, %v", code, got, err)
		}
	}
}

func TestACurrencyColumnMustNameTheNetworksCurrency(t *testing.T) {
	for column, own := range map[string]network.Currency{
		"currency / EUR / eur / € / Euro /  / -": "EUR", "Ccy / usd / US$ / $": "USD", "Währung / CHF / Fr. / sfr": "CHF", "币种 / ￥ / 元": "CNY",
	} {
		text, _ := withColumn(column)
		expectCurrency(t, column, text, own)
	}
	const accounts = "account,name,balance,currency\nmars:1,Bakery,500,JPY\n"
	if got, _, err := Accounts(strings.NewReader(accounts), inEuros(), Options{}); !strings.Contains(fmt.Sprint(err), `row 2 is in "JPY" and not in EUR`) {
		t.Errorf("balances in yen gave %v, %v", got, err)
	}
}

func TestAnAmountsSignMustBeTheNetworksCurrency(t *testing.T) {
	for code, own := range map[string]network.Currency{
		`0.00" EUR"`: "EUR", `General" €"`: "EUR", `[>1000]0.00;0.00" €"`: "EUR", `"US$"0.00`: "USD", `"$"0.00`: "CAD", `[$¥-804]0`: "CNY", `0.00" zł"`: "PLN", `"S/ "0.00`: "PEN", `[$S/.-280A]\ 0.00`: "PEN",
		`"Ksh"0.00`: "KES", `"Php"0.00`: "PHP", `"RD$"0.00`: "DOP", `0.00" د.إ."`: "AED", `"Fr. "0".–"`: "CHF", `"Rs."#,##0.00`: "INR", `0"円"`: "JPY", `0.00" kn"`: "HRK",
		`_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)`: "USD",
	} {
		b := payroll(t)
		b.format("D6", code)
		expectCurrency(t, code, b.saved().String(), own)
	}
	b := payroll(t)
	b.conditionalFormat("D4:D6", `0.00" €"`)
	expectCurrency(t, "a conditional format", b.saved().String(), "EUR")
	// Each reader sees a built-in format with the sign of their own country.
	for _, id := range []int{7, 44} {
		expectPayroll(t, fmt.Sprint("built-in ", id), func(b testBook) {
			b.style("D4", excelize.Style{NumFmt: 4})
			b.edit(`numFmtId="4"`, fmt.Sprintf(`numFmtId="%d"`, id))
		})
	}
}

func TestLimitADollarSignPassesForAnyDollarOrPeso(t *testing.T) {
	text, _ := withColumn("currency / $")
	for _, currency := range []network.Currency{"USD", "CAD", "MXN"} {
		_, _, err := Payments(strings.NewReader(text), keeping(currency), Options{})
		knowntest.Limit(t, err == nil, "a network in %s refuses it: %v", currency, err)
	}
}

func TestAFileThatNamesACurrencyAsksEachHomeAboutIt(t *testing.T) {
	column, _ := withColumn("currency / EUR / EUR")
	signed := payroll(t)
	signed.format("D6", `0.00" €"`)
	differ := errors.New("the outposts differ")
	for file, want := range map[string]error{painFile(t): differ, column: differ, signed.saved().String(): differ, payroll(t).saved().String(): nil} {
		for _, answer := range []error{nil, differ} {
			asked := map[entry.Outpost]bool{}
			_, _, err := Payments(strings.NewReader(file), inEuros(), Options{CheckCurrency: func(payer entry.Account) error {
				if asked[payer.Home()] {
					t.Error("it asked one home twice")
				}
				asked[payer.Home()] = true
				return answer
			}})
			if refused := want != nil && answer != nil; refused != errors.Is(err, differ) || !refused && err != nil {
				t.Errorf("with the answer %v, %.40q gave %v", answer, file, err)
			}
		}
	}
}
