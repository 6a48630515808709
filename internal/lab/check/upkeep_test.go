package check

import (
	"testing"

	"meridian.example/meridian/internal/base/network"
)

func TestRotationsAndChangesOfReplicas(t *testing.T) {
	ended, plain, cutOff := Keys{1, 1}, Keys{2, 1}, Keys{3, 1}
	for name, c := range map[string]struct {
		slot  network.Slot
		shown ShownReplica
		want  Rule
		text  string
	}{
		"a replica that is current":          {0, ShownReplica{Keys: plain, Members: 0b1111, Applied: 50, Calm: true}, "", ""},
		"one that has yet to hear":           {2, ShownReplica{Keys: ended, Members: 0b0111, Applied: 49}, "", ""},
		"changes that have not ended spread": {0, ShownReplica{Keys: cutOff, Members: 0b1101, Applied: 60}, "", ""},

		"a rotation is undone":               {0, ShownReplica{Keys: ended}, RuleRotation, "went back"},
		"a rotation never reaches a replica": {2, ShownReplica{Keys: ended, Calm: true}, RuleRotation, "succeeded"},
		"a plain rotation ends tokens":       {0, ShownReplica{Keys: Keys{2, 2}}, RuleRotation, "no rotation asked for"},
		"ended tokens come back":             {0, ShownReplica{Keys: Keys{2, 0}}, RuleRotation, "no rotation asked for"},
		"an added replica is dropped":        {0, ShownReplica{Keys: plain, Members: 0b0111, Applied: 50}, RuleReplicas, "members 111 "},
		"two replicas change at once":        {0, ShownReplica{Keys: plain, Members: 0b1001, Applied: 60}, RuleReplicas, "members 1001 "},
	} {
		t.Run(name, func(t *testing.T) {
			r := goodRun()
			r.Rotated(0, ended, 0b111, 3)
			r.Rotated(0, plain, 0b011, 3)
			r.Rotated(0, cutOff, 0b010, 3)
			r.ChangingReplicas(0, 0b0111, 0b1111)
			r.ChangedReplicas(0, 50)
			r.ChangingReplicas(0, 0b1111, 0b1101)
			if r.SawReplica(0, c.slot, c.shown); c.want != "" {
				wantFinding(t, r.Checker, c.want, c.text)
			} else if found := r.Findings(); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func TestOnlyTheLastLeaverMayStillBeListedAsChanging(t *testing.T) {
	for name, c := range map[string]struct {
		from, to network.SlotSet
		shown    ShownReplica
		allowed  bool
	}{
		"the leaver":        {0b111, 0b110, ShownReplica{Members: 0b111, Changing: 0b001}, true},
		"when calm":         {0b111, 0b110, ShownReplica{Members: 0b111, Changing: 0b001, Calm: true}, false},
		"unmarked":          {0b111, 0b110, ShownReplica{Members: 0b111}, false},
		"another slot":      {0b111, 0b110, ShownReplica{Members: 0b1110, Changing: 0b1000}, false},
		"after an addition": {0b010, 0b110, ShownReplica{Members: 0b111, Changing: 0b001}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := goodRun()
			r.ChangingReplicas(0, c.from, c.to)
			r.ChangedReplicas(0, 50)
			c.shown.Applied = 50
			r.SawReplica(0, 1, c.shown)
			if broken := len(r.Findings()) > 0; broken == c.allowed {
				t.Errorf("the checker has found %v", r.Findings())
			}
		})
	}
}

func TestOnlyOneSideTakesOver(t *testing.T) {
	for name, c := range map[string]struct {
		shown ShownReplica
		fails bool
	}{
		"the old pair":             {ShownReplica{}, false},
		"a later takeover":         {ShownReplica{Takeovers: []uint64{7, 8}}, false},
		"the other side's":         {ShownReplica{Takeovers: []uint64{8}}, true},
		"the old pair, at the end": {ShownReplica{Calm: true}, true},
	} {
		checker := New(network.Reference())
		checker.SawReplica(0, 0, ShownReplica{Takeovers: []uint64{7}})
		if checker.SawReplica(0, 2, c.shown); (len(checker.Findings()) > 0) != c.fails {
			t.Errorf("%s: %v", name, checker.Findings())
		}
	}
}
