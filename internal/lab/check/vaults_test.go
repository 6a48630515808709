package check

import (
	"slices"
	"testing"
)

func TestAnAnswerThatAVaultHadStands(t *testing.T) {
	for name, c := range map[string]struct {
		vaulted int // how many of the answers
		key     string
		retry   Reply
		want    Rule
	}{
		"a refusal is replayed":           {1, "refused", Reply{Reason: "frozen", Replayed: true, Final: 4}, ""},
		"a refusal is decided afresh":     {1, "refused", Reply{Reason: "frozen", Final: 4}, RuleRetry},
		"a later payment loses its key":   {2, "sent", Reply{ID: firstID(3), Reason: "possible_duplicate", Invalid: true, Final: 4}, ""},
		"a payment that it had loses its": {3, "sent", Reply{ID: firstID(3), Reason: "possible_duplicate", Invalid: true, Final: 4}, RuleRetry},
		"a payment that it had is lost":   {4, "sent", Reply{ID: firstID(3), Replayed: true, Final: 4}, RuleLoss},
	} {
		r := newLossRun(3)
		r.before.Vaulted(r.before.replies[c.vaulted-1].Returned + 1)
		r.ask(c.key, c.retry)
		r.judge(t)
		if found := r.Findings(); (len(found) == 0) != (c.want == "") || slices.ContainsFunc(found, func(f Finding) bool { return f.Rule != c.want }) {
			t.Errorf("%s: want %q, got %v", name, c.want, found)
		}
	}
}
