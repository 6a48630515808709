//go:build long

package cli_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

// awaitVault waits until an outpost's vault is under a second behind, with no alarm.
func (o *operator) awaitVault(outpost string) {
	o.t.Helper()
	labtest.Await(o.t, "the vault of "+outpost, func() bool {
		var report struct {
			Outposts []struct {
				Name   string
				Lag    *float64 `json:"vault_lag_s"`
				Alarms []struct{ Kind string }
			}
		}
		out, _ := o.command("status --json").Output()
		o.check(json.Unmarshal(out, &report))
		for _, s := range report.Outposts {
			if s.Name == outpost {
				return s.Lag != nil && *s.Lag < 1 && len(s.Alarms) == 0
			}
		}
		return false
	})
}

// Mars has run without a vault. Its replicas take up a bucket one at a time, first without the keys to it.
func TestAProductionOutpostIsGivenAVault(t *testing.T) {
	o, stops := newProduction(t)
	o.run("pay mars:1 earth:1 1.00", 0, "")
	o.run("status", 0, "ALARM at mars: vault: this replica has no vault")
	o.run("vault create --dir machines/mars-1", 1, "names no vault")

	n := o.lab().Network.Clone()
	n.Outposts[mars].Vault = "s3://vaults/mars" + vaulttest.Serve(t, vaulttest.FakeS3(t))
	restartMars := func() {
		for _, name := range []string{"mars-1", "mars-2", "mars-3"} {
			o.check(folder.WriteNetwork(filepath.Join(o.dir, "machines", name), n))
			stops[name]()
			stops[name] = o.serve(name)
			o.awaitVoters()
		}
	}
	awaitAlarm := func(text string) {
		labtest.Await(t, "an alarm that says "+text, func() bool {
			out, _ := o.command("status").Output()
			return strings.Contains(string(out), text)
		})
	}
	o.env = []string{"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY="}
	restartMars()
	awaitAlarm("AWS_ACCESS_KEY_ID")
	o.env = []string{"AWS_ACCESS_KEY_ID=" + vaulttest.KeyID, "AWS_SECRET_ACCESS_KEY=" + vaulttest.KeySecret}
	restartMars()
	awaitAlarm("was never made")
	o.run("vault create --dir machines/mars-2", 0, "Made the vault of mars")
	o.awaitVault("mars")
	o.run("account freeze mars:1 --json", 0, `"vault":"stored"`)
}

func TestUpGivesVaultsToANetworkThatTheFourthReleaseMade(t *testing.T) {
	u := newUpgrade(t, labtest.FourthRelease(t))
	u.payUntilSnapshot("mars/2")
	u.runInstalled("down")
	u.run("up --detach", 0, "")
	for _, outpost := range outpostNames {
		u.awaitVault(outpost)
	}
	u.run("account freeze mars:1 --json", 0, `"vault":"stored"`)
}
