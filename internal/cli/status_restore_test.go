package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/audit"
)

func TestUnknownLossesNeverReadAsNone(t *testing.T) {
	for _, c := range []struct {
		issued, remade uint64
		text, json     string
	}{
		{20, 0, "possible_duplicate. No entry is known to be lost. If it had acknowledged any after entry 20, the restore found no copy.", `"lost":{"first":21,"last":20,"at_least":0}`},
		{23, 0, "after entry 20 is lost: at least 3 entries, and perhaps more. Any that another outpost held are listed in its replicas' folders, as given-up-mars-*.csv.", `"lost":{"first":21,"last":23,"at_least":3}`},
		{23, 2, "21 to 22 were the newest on its last disk, and are kept with their keys under new ids. Anything else that it had acknowledged after entry 20 is lost: at least 1 entries, and perhaps more. Any that another outpost held are listed in its replicas' folders, as given-up-mars-*.csv.",
			`"remade":{"first":21,"last":22},"lost":{"first":21,"last":23,"at_least":1}`},
	} {
		report := newRestorationReport(&api.Restoration{Backup: 10, Recovered: 20, Issued: c.issued, Remade: c.remade})
		encoded, err := json.Marshal(report)
		if text := report.describe("mars"); err != nil || !strings.HasSuffix(text, c.text) || !strings.Contains(string(encoded), c.json) {
			t.Errorf("got %q and %s, %v", text, encoded, err)
		}
	}
}

func TestVerifySpeaksOnlyOfTheLossesThatAreKnown(t *testing.T) {
	for want, r := range map[string]audit.Restore{
		". No entry is known to be lost, though one that reached no copy would leave no trace.\nA request": {},
		". It lost at least 3 entries. 5 entries came back without their keys.\n":                          {LostAtLeast: 3, Keyless: 5},
	} {
		var text strings.Builder
		if writeRestore(&text, &r); !strings.Contains(text.String(), "0001-01-01"+want) {
			t.Errorf("got %q, want %q", &text, want)
		}
	}
}

func TestUnknownKeysNeverReadAsKept(t *testing.T) {
	report := newRestorationReport(&api.Restoration{Backup: 20, Recovered: 20, KeysUnknown: true})
	encoded, err := json.Marshal(report)
	var verified strings.Builder
	writeRestore(&verified, &audit.Restore{KeysUnknown: true})
	all := report.describe("mars") + string(encoded) + verified.String()
	for _, want := range []string{"no longer known", `"keys_unknown":true`, "An unknown number of entries came back without their keys", "nothing can tell"} {
		if err != nil || !strings.Contains(all, want) {
			t.Errorf("%q is missing from %s: %v", want, all, err)
		}
	}
}
