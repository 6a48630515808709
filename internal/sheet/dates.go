package sheet

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/words"
)

// isAhead reports whether a cell has a date that is later than now in any of its readings, as 01/02/2027 has two, and whether it has a date at all.
func isAhead(cell string, now func() time.Time) (ahead, known bool) {
	if t, err := words.ParseTime(cell); err == nil && strings.Contains(cell, ":") {
		return t.After(now()), true
	}
	readings := dateReadings(cell)
	return slices.ContainsFunc(readings, func(date time.Time) bool {
		year, month, day := now().Date()
		return date.After(time.Date(year, month, day, 0, 0, 0, 0, time.UTC))
	}), len(readings) > 0
}

// wholeDate matches a cell in lower case that is plainly a date, in any language, and no code or amount.
var wholeDate = regexp.MustCompile(`^(20\d\d ?[-./年년] ?\d\d? ?[-./月월] ?\d\d?[.日일]?|\d\d?[-./] ?\d\d?[-./] ?20\d\d|\d\d?/\d\d?/\d\d|\d\d[-.]\d\d[-.]\d\d|` +
	`\d\d?(st|nd|rd|th|er)?[-. ]+(de )?\pL+[-., ]+(de )?20\d\d( ?г)?|\d\d?[- ][a-z]{3}[- ]\d\d|([a-z]+, )?[a-z]{3,9}\.? \d\d?(st|nd|rd|th)?, 20\d\d)([t ]\d\d?:\d\d.*)?$`)

// timeOfDay matches a time in lower case, with any offset, whose numbers are no part of a date.
var timeOfDay = regexp.MustCompile(`\d\d?:\d\d(:\d\d(\.\d+)?)?( ?(utc|gmt)?[+-][01]\d(:?\d\d|$))?|\b\d\d? ?([ap]\.?m|uhr|h(\d\d)?)\b`)

// A spreadsheet shows a date that has lost its format as a count of days. These are from 2009 to 2173.
const firstSerialDate, lastSerialDate = 40_000, 99_999

// dateReadings gives the days that a text in lower case could mean. A month alone stands for its first day.
func dateReadings(text string) (readings []time.Time) {
	var numbers []int
	month, beforeMonth, named := 0, 0, false
	for _, part := range datePart.FindAllString(timeOfDay.ReplaceAllString(text, " "), -1) {
		if n, err := strconv.Atoi(part); err == nil {
			numbers = append(numbers, n)
		} else if t, err := time.Parse("Jan", part[:min(len(part), len("Jan"))]); err == nil && (len(part) == len("Jan") || strings.HasPrefix(strings.ToLower(t.Month().String()), part)) {
			month, beforeMonth = int(t.Month()), len(numbers)
		} else {
			named = true
		}
	}
	add := func(year, month, day int) {
		if year < 100 {
			year += 2000
		}
		if t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC); year >= 1900 && year < 2200 && int(t.Month()) == month && t.Day() == day {
			readings = append(readings, t)
		}
	}
	switch n := numbers; {
	case len(n) > 3, month != 0 && len(n) > 2: // a number is left over, so any could be the year
	case month != 0 && len(n) == 2 && n[0] > 31:
		add(n[0], month, n[1])
	case month != 0 && len(n) == 2 && (n[1] > 31 || beforeMonth == 1): // 15-19 May has no year
		add(n[1], month, n[0])
	case month != 0 && len(n) == 1 && n[0] > 31:
		add(n[0], month, 1)
	case named && wholeDate.MatchString(text) && len(n) == 2: // a month's name in another language could be any month's
		for month := range 12 {
			add(n[1], month+1, n[0])
		}
	case len(n) == 3 && n[0] > 31:
		add(n[0], n[1], n[2])
	case len(n) == 3:
		add(n[2], n[1], n[0])
		add(n[2], n[0], n[1])
		add(n[0], n[1], n[2])
	case len(n) == 2 && max(n[0], n[1]) > 99:
		add(max(n[0], n[1]), min(n[0], n[1]), 1)
	case len(n) == 1 && n[0] >= firstSerialDate && n[0] <= lastSerialDate:
		readings = append(readings, time.Date(1899, time.December, 30+n[0], 0, 0, 0, 0, time.UTC))
	case len(n) == 1 && n[0] > 1900_00_00:
		add(n[0]/1_00_00, n[0]/1_00%100, n[0]%100)
	}
	return readings
}
