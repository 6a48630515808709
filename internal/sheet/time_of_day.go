package sheet

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// zoneHours has the offsets of the zones that a pay date may name.
var zoneHours = map[string]int{
	"z": 0, "utc": 0, "gmt": 0, "wet": 0, "west": 1, "bst": 1, "cet": 1, "cest": 2,
	"edt": -4, "est": -5, "cdt": -5, "cst": -6, "mdt": -6, "mst": -7, "pdt": -7, "pst": -8,
}

const halfOfDay = ` ?(?P<half>[ap])\.? ?m\.?`

// zoneOffset has one digit for its hours only after UTC or GMT, since 9:00-5 is a span of hours and 10:00 +1 may be the next day.
const zoneOffset = `(?:(?:utc|gmt) ?)?(?P<sign>[+-])(?P<offsetHours>[01]\d)(?::?(?P<offsetMinutes>\d\d))?|` +
	`(?:utc|gmt) ?(?P<sign>[+-])(?P<offsetHours>\d)(?::(?P<offsetMinutes>\d\d))?`

var (
	zoneName = `(?P<zone>` + strings.Join(slices.Sorted(maps.Keys(zoneHours)), "|") + `)`
	// An hour alone, or with a point, could be part of the date. So it needs a colon or a word.
	timeOfDay = `(?P<hours>\d\d?)(?::(?P<minutes>\d\d)(?::(?P<seconds>\d\d(?:\.\d+)?))?(?:` + halfOfDay + `| ?uhr| ?h)?|` + halfOfDay + `| ?uhr| ?h(?P<minutes>\d\d)?)` +
		`(?: ?(?:` + zoneOffset + `))?(?: ?` + zoneName + `| ?\(` + zoneName + `\))?`
)

// timedLayouts have the time after the date, before it, or before the year as the date command prints it.
var timedLayouts = []*regexp.Regexp{
	regexp.MustCompile(`^(?:(?P<date>.+?)(?:,? at | - |,? )|(?P<date>.+\d)t)` + timeOfDay + `$`),
	regexp.MustCompile(`^` + timeOfDay + `,? (?P<date>.+)$`),
	regexp.MustCompile(`^(?P<date>.+ \d\d?) ` + timeOfDay + `(?P<date> \d{4})$`),
}

// cutTimeOfDay parts a cell into its date and its time, which counts from the start of that date in UTC.
// A cell with no time that is wholly understood is all date.
func cutTimeOfDay(cell string) (date string, sinceMidnight time.Duration, found bool) {
	for _, layout := range timedLayouts {
		part := partsOf(layout, cell)
		if part == nil {
			continue
		}
		count := func(digits string, unit time.Duration) time.Duration {
			n, _ := strconv.ParseFloat(digits, 64) // a part that is left out counts as 0
			return time.Duration(n * float64(unit))
		}
		const noon = 12 * time.Hour
		clock := count(part["hours"], time.Hour) + count(part["minutes"], time.Minute) + count(part["seconds"], time.Second)
		if part["half"] == "p" && clock < noon {
			clock += noon
		} else if part["half"] == "a" && part["hours"] == "12" {
			clock -= noon
		}
		offset := count(part["sign"]+part["offsetHours"], time.Hour) + count(part["sign"]+part["offsetMinutes"], time.Minute)
		if part["zone"] != "" {
			named := time.Duration(zoneHours[part["zone"]]) * time.Hour
			if part["sign"] != "" && offset != named { // they contradict each other
				continue
			}
			offset = named
		}
		return part["date"], clock - offset, true
	}
	return cell, 0, false
}
