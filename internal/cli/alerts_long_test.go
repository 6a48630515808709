//go:build long

package cli_test

import (
	"os/exec"
	"testing"
)

func TestAlertsFire(t *testing.T) {
	if out, err := exec.Command("promtool", "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
