package entry

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"testing"
)

// The auditor's script hashes a kind by its place in its own list, so it can't read a history with a kind that it lacks.
func TestTheAuditorsScriptKnowsEveryKind(t *testing.T) {
	script, err := os.ReadFile("../../../examples/history_hash.py")
	if err != nil {
		t.Fatal(err)
	}
	list := regexp.MustCompile(`(?s)KINDS = (\[.*?\])`).FindSubmatch(script)
	if list == nil {
		t.Fatal("the script has no list of kinds")
	}
	var kinds []string
	if err := json.Unmarshal(list[1], &kinds); err != nil || !slices.Equal(kinds, kindNames[:]) {
		t.Errorf("the script has the kinds %q (%v), and the ledger %q", kinds, err, kindNames)
	}
}
