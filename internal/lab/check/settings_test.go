package check

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func TestAnOutpostShowsTheNamesAndLimitsOfItsHistory(t *testing.T) {
	for name, c := range map[string]struct {
		at    entry.Outpost
		shown ShownAccount
		later []entry.Kind
		want  Rule
	}{
		"the last of each":                {shown: ShownAccount{Name: "Ada", PerDay: NoLimit}},
		"a blank name":                    {at: 1, shown: ShownAccount{Name: "", PerDay: NoLimit}, want: RuleName},
		"an earlier name":                 {shown: ShownAccount{Name: "Anna", PerDay: NoLimit}, want: RuleName},
		"a name that is not final yet":    {shown: ShownAccount{Name: "Adele", PerDay: NoLimit}, later: []entry.Kind{entry.Rename}},
		"a lifted limit as one of zero":   {shown: ShownAccount{Name: "Ada", PerDay: 0}, later: []entry.Kind{entry.Rename}, want: RuleLimit},
		"a limit that is not final yet":   {shown: ShownAccount{Name: "Ada", PerDay: 5}, later: []entry.Kind{entry.Limit}},
		"a closure that is in no entry":   {shown: ShownAccount{Name: "Ada", PerDay: NoLimit, Closed: true}, want: RuleClosed},
		"a closure that is not final yet": {shown: ShownAccount{Name: "Ada", PerDay: NoLimit, Closed: true}, later: []entry.Kind{entry.Close}},
		"a limit that only home can say":  {at: 1, shown: ShownAccount{Name: "Ada", PerDay: 0}},
	} {
		t.Run(name, func(t *testing.T) {
			checker, rows := goodRun().Checker, []row{
				{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Memo: "Ann"}},
				{0, entry.Entry{Stamp: 2, Kind: entry.Rename, From: ann, Memo: "Anna"}},
				{0, entry.Entry{Stamp: 3, Kind: entry.Limit, From: ann, Extras: entry.Extra{Sum: 60}.Pack()}},
				{0, entry.Entry{Stamp: 4, Kind: entry.Rename, From: ann, Memo: "Ada"}},
				{0, entry.Entry{Stamp: 5, Kind: entry.Limit, From: ann, Memo: entry.NoLimit}},
			}
			summaries, err := checker.Histories(t.Context(), []History{historyOf(c.at, len(rows), pack(rows))})
			if err != nil {
				t.Fatal(err)
			}
			for _, id := range summaries[0].Settings.Accounts() {
				checker.SawAccount(&summaries[0].Settings, id, c.shown, c.later)
			}
			if c.want != "" {
				wantFinding(t, checker, c.want, "")
			} else if found := checker.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func TestAnOutpostKnowsAtLeastTheRosterOfItsHistory(t *testing.T) {
	for want, shown := range map[string]Roster{"": {3, 3, 3}, "has joined": {0, 2, 2}, "is leaving": {2, 0, 2}, "has left": {2, 2, 0}} {
		c := goodRun().Checker
		if c.SawRoster(&Settings{Roster: Roster{2, 2, 2}}, shown); want != "" {
			wantFinding(t, c, RuleRoster, want)
		} else if found := c.Findings(); len(found) > 0 {
			t.Error(found)
		}
	}
}
