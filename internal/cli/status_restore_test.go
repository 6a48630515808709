package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"meridian.example/meridian/api"
)

func TestUnknownLossesNeverReadAsNone(t *testing.T) {
	for _, c := range []struct {
		issued     uint64
		text, json string
	}{
		{20, "after entry 20 is lost; how much is unknown.", `"lost":{"first":21,"last":20,"at_least":0}`},
		{23, "after entry 20 is lost: at least 3 entries, and perhaps more.", `"lost":{"first":21,"last":23,"at_least":3}`},
	} {
		report := newRestorationReport(&api.Restoration{Backup: 10, Recovered: 20, Issued: c.issued})
		encoded, err := json.Marshal(report)
		if text := report.describe("mars"); err != nil || !strings.HasSuffix(text, c.text) || !strings.Contains(string(encoded), c.json) {
			t.Errorf("got %q and %s, %v", text, encoded, err)
		}
	}
}
