package xlsx

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/bojanz/currency"
	"golang.org/x/text/unicode/norm"
)

const dollars = "USD CAD AUD NZD HKD SGD TWD BBD BMD BND BSD BZD FJD GYD JMD KYD LRD NAD SBD SRD TTD XCD"

// signs has the signs and short names of whole units, with the currencies that each may stand for. It leaves out those of
// fractions, such as ¢, and the likes of k€ and T€.
var signs = map[string]string{
	"€": "EUR", "Euro": "EUR", "Euros": "EUR", "euro": "EUR", "euros": "EUR",
	"$": dollars + " MXN ARS CLP COP CUP DOP UYU BRL CVE MOP NIO TOP WST", "Dollar": dollars, "Dollars": dollars, "dollar": dollars, "dollars": dollars,
	"US$": "USD", "C$": "CAD NIO", "CA$": "CAD", "A$": "AUD", "AU$": "AUD", "NZ$": "NZD", "HK$": "HKD", "S$": "SGD", "R$": "BRL", "NT$": "TWD", "MX$": "MXN", "Mex$": "MXN",
	"RD$": "DOP", "J$": "JMD", "TT$": "TTD", "BZ$": "BZD", "N$": "NAD", "EC$": "XCD", "FJ$": "FJD", "$U": "UYU",
	"£": "GBP EGP FKP GIP LBP SHP SSP SYP", "¥": "JPY CNY", "CN¥": "CNY", "JP¥": "JPY", "円": "JPY", "元": "CNY TWD", "₩": "KRW KPW", "원": "KRW KPW",
	"kr": "DKK NOK SEK ISK", "Kr": "DKK NOK SEK ISK", "Fr": "CHF", "SFr": "CHF", "zł": "PLN", "Kč": "CZK", "Ft": "HUF", "lei": "RON MDL", "kn": "HRK", "KM": "BAM",
	"лв": "BGN", "din": "RSD", "Din": "RSD", "дин": "RSD", "ден": "MKD", "Lek": "ALL", "Lekë": "ALL", "₺": "TRY", "TL": "TRY",
	"₽": "RUB", "руб": "RUB BYN", "р": "RUB BYN", "₴": "UAH", "грн": "UAH", "₸": "KZT", "сом": "KGS TJS", "⃀": "KGS", "сум": "UZS", "₼": "AZN", "₾": "GEL", "֏": "AMD", "₮": "MNT",
	"₹": "INR", "Rs": "INR PKR LKR NPR MUR SCR", "रु": "INR NPR", "Tk": "BDT", "৳": "BDT", "؋": "AFN", "Rp": "IDR", "RM": "MYR",
	"₱": "PHP", "Php": "PHP", "PhP": "PHP", "฿": "THB", "บาท": "THB", "₫": "VND", "đ": "VND", "₭": "LAK", "៛": "KHR",
	"S/": "PEN", "B/.": "PAB", "Bs": "BOB VES VED", "Gs": "PYG", "₲": "PYG", "₡": "CRC SVC",
	"R": "ZAR", "₦": "NGN", "₵": "GHS", "Ksh": "KES", "KSh": "KES", "Tsh": "TZS", "TSh": "TZS", "Ush": "UGX", "USh": "UGX", "Br": "ETB BYN", "Kz": "AOA",
	"CFA": "XAF XOF", "FCFA": "XAF XOF", "F CFA": "XAF XOF",
	"₪": "ILS", "ریال": "IRR SAR QAR OMR YER", "د.إ": "AED", "د.ك": "KWD", "د.م": "MAD", "د.ج": "DZD", "د.ت": "TND", "د.ب": "BHD", "د.ا": "JOD", "د.ع": "IQD",
	"ر.س": "SAR", "ر.ق": "QAR", "ر.ع": "OMR", "ج.م": "EGP", "ل.ل": "LBP",
}

var noCents = regexp.MustCompile(`^[.,][-–—]*`) // as in 310.–

// OnlyCurrency reports whether the texts before and after a number name at most its currency.
// Anything else may be a sign or a unit, as in 310.00- and 310 k.
func OnlyCurrency(before, after string) bool {
	return !slices.ContainsFunc(marks(before, after), func(mark string) bool { return meanings(mark) == "" })
}

// marks gives what stands before and after a number, apart from spaces and the dash of 310.–.
func marks(before, after string) (found []string) {
	for _, text := range []string{before, noCents.ReplaceAllString(after, "")} {
		if text = strings.TrimSpace(text); text != "" {
			found = append(found, text)
		}
	}
	return found
}

// meanings lists the codes that a sign or a code may stand for.
func meanings(mark string) string {
	if currency.IsValid(mark) {
		return mark
	}
	return cmp.Or(signs[mark], signs[plainSign(mark)])
}

// plainSign makes the wide signs of East Asia narrow, and drops the point of an abbreviation.
func plainSign(mark string) string { return strings.TrimSuffix(norm.NFKC.String(mark), ".") }

// MayDenote reports whether a sign or a code, in any letter case, may stand for the currency with this code.
func MayDenote(mark, code string) bool {
	mark = plainSign(mark)
	for sign, codes := range signs {
		if strings.EqualFold(strings.TrimSuffix(sign, "."), mark) && slices.Contains(strings.Fields(codes), code) {
			return true
		}
	}
	return strings.EqualFold(mark, code)
}
