package check

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestOversightFindsEachBreach(t *testing.T) {
	sound := []AuditRecord{
		{Event: "asked", Token: 1, Request: "on", Approval: 7}, {Event: "approved", Token: 3, Approval: 7}, {Event: "done", Token: 1, Request: "on", Approval: 7, ApproverToken: 3},
		{Event: "asked", Token: 1, Request: "pay", Approval: 8}, {Event: "approved", Token: 3, Approval: 8}, {Event: "done", Token: 1, Request: "pay", Approval: 8, ApproverToken: 3},
	}
	type trail = []AuditRecord
	for name, c := range map[string]struct {
		want  Rule
		spoil func(trail) trail
	}{
		"sound":                 {"", func(r trail) trail { return r }},
		"a second token":        {RuleFourEyes, func(r trail) trail { r[4].Token, r[5].ApproverToken = 2, 2; return r }},
		"a token with no name":  {RuleFourEyes, func(r trail) trail { r[4].Token, r[5].ApproverToken = 9, 9; return r }},
		"other fields":          {RuleFourEyes, func(r trail) trail { r[3].Request = "less"; return r }},
		"no approval":           {RuleFourEyes, func(r trail) trail { return slices.Delete(r, 4, 5) }},
		"too late":              {RuleFourEyes, func(r trail) trail { r[5].At = entry.Time(time.Hour); return r }},
		"twice":                 {RuleFourEyes, func(r trail) trail { return append(r, r[5]) }},
		"declined":              {RuleFourEyes, func(r trail) trail { return slices.Insert(r, 5, AuditRecord{Event: "declined", Approval: 8}) }},
		"from before a restore": {RuleFourEyes, func(r trail) trail { return slices.Insert(r, 5, AuditRecord{Event: "restored"}) }},
		"not recorded":          {RuleTrail, func(r trail) trail { return r[:5] }},
		"another approver":      {RuleTrail, func(r trail) trail { r[5].ApproverToken = 2; return r }},
	} {
		checker := New(&network.Network{Outposts: []network.Outpost{{Name: "mars"}}})
		o := checker.NewOversight(0, map[uint64]string{1: "ann", 2: "ann", 3: "bo"})
		o.Sent("on", Order{Token: 1, Rule: new(true), Lasts: time.Hour})
		o.Sent("pay", Order{Token: 1})
		o.Sent("pay", Order{Token: 1})
		o.Answered("pay", true)
		records := c.spoil(slices.Clone(sound))
		for i := range records {
			records[i].Number = uint64(i + 1)
		}
		o.Settle(records, true)
		if found := checker.Findings(); len(found) > 1 || (len(found) == 1) != (c.want != "") || c.want != "" && found[0].Rule != c.want {
			t.Errorf("%s: %v", name, found)
		}
	}
}
