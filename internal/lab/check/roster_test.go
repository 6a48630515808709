package check

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// rosterRun is a history in which Luna joins, and earth-2 then leaves with a dated credit waiting.
func rosterRun() *run {
	n := network.Scaled(3, 3)
	n.Outposts[2].Incarnation = 7
	says := func(by entry.Outpost, m entry.Motion) row {
		m.Name = n.Name(m.Of)
		return row{by, entry.Entry{Kind: entry.Roster, Memo: m.Memo()}}
	}
	dated := entry.Extra{Release: day}.Pack()
	paid := Attempt{Key: "dated", Fields: Fields{From: ann, To: cy, Amount: 5, Release: day}, Answer: Answer{Number: 3, Final: 2}}
	return &run{Checker: New(n), attempts: []Attempt{paid}, rows: []row{
		0:  {0, entry.Entry{Kind: entry.Open, To: ann, Amount: 100}},
		1:  {1, entry.Entry{Kind: entry.Open, To: cy, Amount: 100}},
		2:  says(0, entry.Motion{Act: entry.Join, Of: 2, Incarnation: 7, Start: 35}),
		3:  {2, entry.Entry{Kind: entry.Open, To: entry.NewAccount(2, 1)}},
		4:  says(1, entry.Motion{Act: entry.Leave, Of: 1, Into: ann}),
		5:  {0, entry.Entry{From: ann, To: cy, Amount: 5, Extras: dated}},
		6:  says(0, entry.Motion{Act: entry.Farewell, Of: 1, After: entry.ID{Stream: 1, Number: 2}}),
		7:  says(1, entry.Motion{Act: entry.WindUp, Of: 1}),
		8:  {1, entry.Entry{Kind: entry.Close, From: cy, To: ann, Memo: entry.LeavingMemo}},
		9:  {1, entry.Entry{From: cy, To: ann, Amount: 100}},
		10: {1, entry.Entry{Kind: entry.Release, Extras: entry.Reach{Time: day, Last: 60, Final: 70}.Extras()}},
		11: {1, entry.Entry{From: cy, To: ann, Amount: 5, Extras: dated}},
		12: says(1, entry.Motion{Act: entry.Last, Of: 1}),
	}}
}

func TestJoinsAndLeaves(t *testing.T) {
	swap := func(i int) func(*run) { return func(r *run) { r.rows[i], r.rows[i+1] = r.rows[i+1], r.rows[i] } }
	for name, c := range map[string]struct {
		spoil func(*run)
		want  Rule
		text  string
	}{
		"a correct run":                 {func(*run) {}, "", ""},
		"an entry precedes its join":    {swap(2), RuleRoster, "first watermark"},
		"another outpost writes a join": {func(r *run) { r.rows[2] = row{1, r.rows[2].Entry} }, RuleRoster, "only earth-1 may"},
		"a payment follows a farewell":  {swap(5), RuleRoster, "no longer waits"},
		"money is left behind":          {func(r *run) { r.rows[9].Amount = 99 }, RuleRoster, "with 1 left"},
		"an entry follows the last":     {swap(11), RuleRoster, "after its last entry"},
		"a dated credit loses its date": {func(r *run) { r.rows[11].Extras = entry.Extras{} }, RuleRelease, "without its date"},
		"a member releases money early": {func(r *run) { r.rows = slices.Delete(r.rows, 7, 8) }, RuleRelease, "clock showed"},
	} {
		t.Run(name, func(t *testing.T) {
			r := rosterRun()
			c.spoil(r)
			for i := range r.rows {
				r.rows[i].Stamp = 10 * entry.Stamp(i+1)
			}
			if r.judge(t); c.want != "" {
				wantFinding(t, r.Checker, c.want, c.text)
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}
