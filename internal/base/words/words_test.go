package words

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

func TestAmountsAreExact(t *testing.T) {
	for text, want := range map[string]entry.Amount{
		"12.50": 1250, "12.5": 1250, "12": 1200, "0.01": 1, "90071992547409.93": 1<<53 + 1, "92233720368547758.07": math.MaxInt64,
	} {
		if got, err := ParseAmount(text); got != want || err != nil {
			t.Errorf("%s: got %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", ".", "1.", "1.250", "1,25", "-1", "+1", "1e3", " 1", "１", "92233720368547758.08"} {
		if got, err := ParseAmount(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
	for minor, want := range map[string]string{"0": "0.00", "-5": "-0.05", "36893488147419103233": "368934881474191032.33"} {
		if got := Sum(minor); got != want {
			t.Errorf("%s is written %s", minor, got)
		}
	}
}

func TestTimesMeanWhatTheySay(t *testing.T) {
	want := time.Date(2027, 3, 31, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-03-31", "2027-03-31T00:00", "2027-03-31 00:00:00 UTC", "2027-03-31t00:00:00.000z",
		"2027-03-31T02:00:00+02:00", "2027-03-30T18:30-05:30", "2027-03-31 09:00 +0900", "2027-03-31T01:00+01",
	} {
		if got, err := ParseTime(text); !got.Equal(want) {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"01/02/2027", "2027-02-30", "2027-03-31 10:00 CET", "today"} {
		if got, err := ParseTime(text); err == nil {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}

func TestDurations(t *testing.T) {
	for text, want := range map[string]time.Duration{"0": 0, "90s": 90 * time.Second, "14d": 336 * time.Hour, "1d12h": 36 * time.Hour} {
		if got, err := ParseDuration(text); got != want || err != nil {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "14", "d", "-1h", "1d-1h", "1.5d", "65535d2000000h"} {
		if got, err := ParseDuration(text); err == nil {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}

func FuzzText(f *testing.F) {
	for _, seed := range []string{"12.50", "a\x1b[2Jb", "\u009b\u202e\u2028\x7f", "火星 👨‍🔬", "\xff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if a, err := ParseAmount(text); err == nil {
			if again, _ := ParseAmount(Amount(a)); again != a {
				t.Errorf("%d came back as %d", a, again)
			}
		}
		if d, err := ParseDuration(text); err == nil && d < 0 {
			t.Errorf("the duration is %v", d)
		}
		if shown := Printable(text); strings.ContainsFunc(shown, Unsafe) {
			t.Errorf("%q is not safe", shown)
		}
		line, _ := json.Marshal(text)
		var before, after string
		if json.Unmarshal(line, &before) != nil || json.Unmarshal([]byte(Printable(string(line))), &after) != nil || before != after {
			t.Errorf("as JSON, %q became %q", before, after)
		}
	})
}
