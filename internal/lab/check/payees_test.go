package check

import "testing"

func TestAnAccountThatWasPaidAndKeptIsNeverUnknown(t *testing.T) {
	for reason, findings := range map[string]int{reasonUnknownPayee: 1, reasonPayeeInDoubt: 0} {
		r := newLossRun(3)
		r.ask("paid", Reply{ID: laterID(4), Final: 4})
		r.keep("paid")
		r.ask("next", Reply{Reason: reason, Invalid: reason == reasonPayeeInDoubt, Final: 4})
		if r.judge(t); len(r.Findings()) != findings {
			t.Errorf("%s gives %v, want %d findings", reason, r.Findings(), findings)
		}
	}
}
