//go:build long

package cli_test

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

func TestAKeyedTokenFromThePreviousReleaseActsOnceAcrossARotation(t *testing.T) {
	const issue = "token issue --role bank --at mars --accounts 100-199 --json --deposit-limit "
	u := newUpgrade(t, labtest.PreviousRelease(t))
	u.run(issue+"1000.00 --key charter", 0, "")
	u.upgradeAll("mars")
	labtest.Await(t, "Mars to be in format 6", func() bool {
		return bytes.Contains(u.run("status --json", 0, ""), []byte(`"reads_format":6`))
	})
	u.run(issue+"0 --key cut", 0, "")
	u.run("keys rotate mars", 0, "")
	u.run(issue+"1000.00 --key charter", 0, `"deposit_limit_minor":"0"`)
}
