package sheet

import (
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
)

// ParseRelease reads when a dated payment is to be released: a time, or a wait such as +3d. Only forms that mean the same in every country are read.
func ParseRelease(text string) (ledger.ReleaseTime, error) {
	if wait, relative := strings.CutPrefix(strings.TrimSpace(text), "+"); relative {
		if d, err := words.ParseDuration(wait); err == nil && d > 0 {
			return ledger.ReleaseAfter(d), nil
		}
	} else if t, err := words.ParseTime(text); err == nil {
		return releaseAt(t), nil
	}
	return 0, fmt.Errorf("%.80q is not a release time; write it like 2027-03-31 or 2027-03-31T18:00 (both UTC), 2027-03-31T18:00+02:00, or +3d", text)
}

func releaseAt(t time.Time) ledger.ReleaseTime {
	return ledger.ReleaseAt(entry.Time(t.Sub(time.Unix(0, 0)))) // Sub saturates
}

// releaseNotes tells the clerk if only some rows are dated, since a blank cell is easily missed.
func releaseNotes(payments []Payment) []string {
	dated := 0
	for i := range payments {
		if payments[i].Release != 0 {
			dated++
		}
	}
	if dated == 0 || dated == len(payments) {
		return nil
	}
	return []string{fmt.Sprintf("Rows with no release_at are not held back for a date: %d of %d.", len(payments)-dated, len(payments))}
}
