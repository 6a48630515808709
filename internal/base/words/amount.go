// Package words reads and writes amounts, times and text as people do. Nothing
// here uses floating point or the machine's time zone.
package words

import (
	"fmt"
	"strconv"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// Decimals is the number of digits after an amount's point.
const Decimals = api.Decimals

// ParseAmount reads an amount such as 12.50, 12.5 or 12.
func ParseAmount(text string) (entry.Amount, error) {
	whole, fraction, pointed := strings.Cut(text, ".")
	if !Digits(whole) || pointed && (!Digits(fraction) || len(fraction) > Decimals) {
		return 0, fmt.Errorf("%q is not an amount; write digits with at most two decimals after a point, such as 1250.00", text)
	}
	minor, err := strconv.ParseInt(whole+fraction+"00"[len(fraction):], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("the amount %s is more than the ledger can hold", text)
	}
	return entry.Amount(minor), nil
}

// Digits reports whether text is one or more of 0 to 9.
func Digits(text string) bool {
	for i := range len(text) {
		if text[i]-'0' > 9 {
			return false
		}
	}
	return text != ""
}

// Amount writes minor units as 12.50.
func Amount[T ~int64](minor T) string {
	return string(AppendAmount(make([]byte, 0, 24), entry.Amount(minor)))
}

// AppendAmount appends what Amount gives.
func AppendAmount(dst []byte, amount entry.Amount) []byte {
	minor := uint64(amount)
	if amount < 0 {
		dst, minor = append(dst, '-'), -minor
	}
	return append(strconv.AppendUint(dst, minor/100, 10), '.', byte('0'+minor/10%10), byte('0'+minor%10))
}

// Sum is Amount for a decimal string of minor units, which may be of any size.
func Sum(minor string) string {
	if size, negative := strings.CutPrefix(minor, "-"); negative {
		return "-" + Sum(size)
	}
	minor = strings.Repeat("0", max(0, Decimals+1-len(minor))) + minor
	return minor[:len(minor)-Decimals] + "." + minor[len(minor)-Decimals:]
}
