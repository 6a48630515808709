package labtest

import (
	"bytes"
	"os/exec"
	"testing"

	"meridian.example/meridian/api"
)

// Settle runs a client that doesn't retry, such as curl, as its user would: again while an
// election leaves the call unsettled. It gives the output, and whether an earlier attempt may have acted.
func Settle(t testing.TB, command ...string) (out []byte, inDoubt bool) {
	t.Helper()
	Await(t, command[0]+" to get an answer", func() bool {
		var err error
		out, err = exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
		switch {
		case bytes.Contains(out, []byte(api.ReasonUnknown+": ")):
			inDoubt = true
			return false
		case bytes.Contains(out, []byte(api.ReasonNoMajority+": ")):
			return false
		case err != nil:
			t.Fatalf("%s: %v\n%s", command[0], err, out)
		}
		return true
	})
	return out, inDoubt
}
