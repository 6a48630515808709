package replica

import (
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestAPlanThatIsRunningOutIsNamed(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		end, now entry.Time
		want     string
	}{
		"three days to go": {noon.Add(20 * day), noon.Add(17 * day), ""},
		"one day to go":    {noon.Add(20 * day), noon.Add(19 * day), "plan ends at"},
		"half of a day's":  {noon.Add(day), noon.Add(day / 2), ""},
		"over":             {noon.Add(day), noon.Add(9 * day), "plan ended at"},
		"one with no end":  {contacts.Forever, noon.Add(9 * day), ""},
	} {
		p, err := contacts.New(noon, []contacts.Contact{{Link: network.LinkID{To: 1}, Start: noon, End: c.end, Rate: 5000}})
		if err != nil {
			t.Fatal(err)
		}
		if got := runningOut(p, c.now); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: %q", name, got)
		}
	}
}
