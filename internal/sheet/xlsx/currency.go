package xlsx

import (
	"regexp"
	"strings"

	"golang.org/x/text/currency"
)

var (
	// currencySign matches the signs and short names of whole units. It leaves out those of fractions, such as ¢, and the likes of k€ and T€.
	currencySign = regexp.MustCompile(`^([^\P{Sc}¢￠₥₰]|(US|CA?|AU?|NZ|HK|S|R|NT|MX|Mex|RD|J|TT|BZ|N|EC|FJ)\$|\$U|(CN|JP)¥|` +
		`([Kk]r|S?Fr|Rs|Rp|RM|R|TL|Ft|zł|Kč|lei|руб|р|грн|лв|[Ee]uros?|[Dd]ollars?|円|元|원|` +
		`S/|B/\.|[KTU][Ss]h|Ph[pP]|kn|KM|Bs|Gs|Tk|Br|Kz|F ?CFA|CFA|[Dd]in|дин|ден|Lekë?|сом|сум|đ|บาท|रु|ریال|د\.[إكمجتباع]|ر\.[سقع]|ج\.م|ل\.ل)\.?)?$`)
	noCents = regexp.MustCompile(`^[.,][-–—]*`) // as in 310.–
)

// OnlyCurrency reports whether the texts before and after a number name at most its currency.
// Anything else may be a sign or a unit, as in 310.00- and 310 k.
func OnlyCurrency(before, after string) bool {
	return isCurrency(before) && isCurrency(noCents.ReplaceAllString(after, ""))
}

func isCurrency(text string) bool {
	if text = strings.TrimSpace(text); currencySign.MatchString(text) {
		return true
	}
	_, err := currency.ParseISO(text)
	return err == nil && text == strings.ToUpper(text)
}
