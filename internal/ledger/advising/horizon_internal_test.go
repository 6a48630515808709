package advising

import (
	"testing"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/history"
)

// coldBefore is streams whose entry n has the stamp n, and can't be read if that is before a stamp.
type coldBefore struct {
	Streams
	stamp entry.Stamp
}

func (c coldBefore) CountAt(_ entry.Outpost, stamp entry.Stamp) (entry.Number, error) {
	if stamp < c.stamp {
		return 0, disk.ErrCold
	}
	return entry.Number(stamp), nil
}

type thousandAccounts struct{ Accounts }

func (thousandAccounts) Len() int { return 1000 }

func TestARoundReadsNothingBeforeTheHorizon(t *testing.T) {
	for name, c := range map[string]struct {
		confirmed, limit entry.Stamp
		listsAll         bool
	}{
		"a report that has gone back":  {20, 120, true},
		"no report":                    {0, 0, true},
		"a base after the horizon":     {60, 120, false},
		"nobody holds the own entries": {60, 3, false},
	} {
		var a Author
		err := a.Schedule(&Outlook{
			Behind: 1 << 1, Based: true, Confirmed: []entry.Stamp{0, c.confirmed}, Usable: []entry.Stamp{120, 100}, StepEntries: 100,
			Limit:   func() (entry.Stamp, error) { return c.limit, nil },
			Streams: coldBefore{stamp: 50}, Horizon: 50, Accounts: thousandAccounts{}, Final: history.Point{Stamp: 100, Counts: []entry.Number{100, 100}},
		})
		if err != nil || len(a.Drafts) != 1 || a.Drafts[0].ListsAll != c.listsAll {
			t.Errorf("%s: got %+v, %v", name, a.Drafts, err)
		}
	}
}
