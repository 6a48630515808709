package cli

import (
	"errors"
	"strings"
	"testing"
)

func TestATotalIsAskedForUntilItIsAnAmount(t *testing.T) {
	var shown strings.Builder
	total := (&Env{Stdin: strings.NewReader("1,470\n 1,470.50 \n"), Stderr: &shown}).askTotal(errors.New("row 3 may be cut"))
	if total == nil || *total != 1470_50 || !strings.HasPrefix(shown.String(), "row 3 may be cut\n") {
		t.Errorf("got %v after %q", total, shown.String())
	}
	for _, typed := range []string{"", "\n12\n"} {
		if total := (&Env{Stdin: strings.NewReader(typed), Stderr: &shown}).askTotal(errors.New("why")); total != nil {
			t.Errorf("%q gave the total %d", typed, *total)
		}
	}
}
