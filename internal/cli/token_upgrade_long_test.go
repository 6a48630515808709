//go:build long

package cli_test

import (
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

func TestAKeyedTokenFromTheFifthReleaseActsOnceAcrossARotation(t *testing.T) {
	const issue = "token issue --role bank --at mars --accounts 100-199 --json --deposit-limit "
	u := newUpgrade(t, labtest.Release(t, "e175e0c4"))
	u.run(issue+"1000.00 --key charter", 0, "")
	u.upgradeStopped()
	u.awaitNewestFormat()
	u.run(issue+"0 --key cut", 0, "")
	u.run("keys rotate mars", 0, "")
	u.run(issue+"1000.00 --key charter", 0, `"deposit_limit_minor":"0"`)
}
