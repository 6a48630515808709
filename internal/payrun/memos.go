package payrun

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// sameDate reports whether two memos, in their compared form, can be one date that a spreadsheet has written another way.
func sameDate(a, b string) bool {
	others := dates(b)
	return slices.ContainsFunc(dates(a), func(d date) bool { return slices.Contains(others, d) })
}

// date has the year's last two digits. A month alone is its first day, as in a spreadsheet.
type date struct{ year, month, day int }

// monthStarts has the first letters of each month in English, German, French, Spanish, Italian, Portuguese and Dutch.
var monthStarts = [12][]string{
	{"jan", "jän", "ene", "gen"}, {"feb", "fév", "fev"}, {"mar", "mär", "mrz", "mrt", "maa"}, {"apr", "avr", "abr"},
	{"may", "mai", "mag", "mei"}, {"jun", "juin", "giu"}, {"jul", "juil", "lug"}, {"aug", "aoû", "ago"},
	{"sep", "set"}, {"oct", "okt", "ott", "out"}, {"nov"}, {"dec", "dez", "déc", "dic"},
}

var dateShape = regexp.MustCompile(`^(\pL{3,10}|\d{1,4})[-./ ]+(\pL{3,10}|\d{1,4})(?:[-./, ]+(\d{1,4}))?$`)

// dates gives every date that a whole memo could be.
func dates(memo string) (all []date) {
	if memo == "" || len(memo) > len("28 septembre, 2027") || memo[len(memo)-1]-'0' > 9 {
		return nil
	}
	m := dateShape.FindStringSubmatch(memo)
	if m == nil {
		return nil
	}
	orders := [][3]string{{m[1], m[2], m[3]}, {m[3], m[2], m[1]}, {m[3], m[1], m[2]}}
	if m[3] == "" {
		orders = [][3]string{{m[1], m[2], "1"}, {m[2], m[1], "1"}}
	}
	for _, parts := range orders {
		year, badYear := strconv.Atoi(parts[0])
		day, badDay := strconv.Atoi(parts[2])
		month, badMonth := strconv.Atoi(parts[1])
		if badMonth != nil {
			month = 1 + slices.IndexFunc(monthStarts[:], func(starts []string) bool {
				return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(parts[1], start) })
			})
		}
		if badYear == nil && badDay == nil && year >= 20 && month >= 1 && month <= 12 && day <= 31 {
			all = append(all, date{year % 100, month, day})
		}
	}
	return all
}
