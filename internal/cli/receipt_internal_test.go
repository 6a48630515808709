package cli

import (
	"io"
	"strings"
	"testing"

	"meridian.example/meridian/api"
)

func TestAnUnsettledReceiptSaysUnknownOnce(t *testing.T) {
	t.Parallel()
	for reason, want := range map[string]string{api.ReasonUnknown: "unknown: why\n", api.ReasonDiskFull: "unknown: disk_full: why\n"} {
		r := &receipt{Outcome: api.OutcomeUnknown, Reason: reason, Message: "why"}
		if err := r.report(&Env{Stdout: &output{to: io.Discard}}, ""); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
