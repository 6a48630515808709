package words

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// ParseTime reads a date, or a date and a time, as in RFC 3339. Seconds may be
// left out, and a time with no offset is UTC.
func ParseTime(text string) (time.Time, error) {
	plain := strings.TrimSuffix(strings.ToUpper(strings.TrimSpace(text)), " UTC")
	plain = strings.Replace(plain, " ", "T", 1)
	if t, err := time.Parse(time.DateOnly, plain); err == nil {
		return t, nil
	}
	for _, clock := range []string{"T15:04:05", "T15:04"} {
		for _, zone := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
			if t, err := time.Parse(time.DateOnly+clock+zone, plain); err == nil {
				return t.UTC(), nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time; write it like 2027-03-31, 2027-03-31T18:00 (both UTC) or 2027-03-31T18:00:00+02:00", text)
}

// Time writes t in UTC, to the second.
func Time(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// ParseDuration reads a length of time such as 90s, 22m, 14d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	const day = 24 * time.Hour
	days, rest, found := strings.Cut(text, "d")
	if !found {
		days, rest = "0", text
	} else if rest == "" {
		rest = "0"
	}
	count, badDays := strconv.ParseUint(days, 10, 16)
	d, badRest := time.ParseDuration(rest)
	if whole := time.Duration(count) * day; badDays == nil && badRest == nil && d >= 0 && d <= math.MaxInt64-whole {
		return whole + d, nil
	}
	return 0, fmt.Errorf("%q is not a length of time such as 90s, 22m, 14d or 1d12h", text)
}
