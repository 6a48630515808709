//go:build long

package cli_test

import (
	"encoding/json"
	"testing"
)

// openAtMars opens an account under the next free number, with 50.00.
func (o *operator) openAtMars(name string) string {
	o.t.Helper()
	var opened struct{ Account string }
	o.check(json.Unmarshal(o.run("account open --at mars --json --name "+name, 0, ""), &opened))
	o.run("account deposit "+opened.Account+" 50.00", 0, "")
	return opened.Account
}

func TestRestoreGivesALostAccountToNobodyElse(t *testing.T) {
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.backUpMars("monday")
	o.run("fault blackout mars", 0, "")
	o.awaitStatus("mars>earth   dark")
	lost := o.openAtMars("Bakery")
	o.run("token issue --account "+lost+" --out bakery.token", 0, "")

	o.restoreMars("monday --keep-tokens")
	o.awaitCalm(openings)
	if next := o.openAtMars("Florist"); next == lost {
		t.Errorf("the lost number %s was given out again", lost)
	}
	o.run("pay mars:1 "+lost+" 1.00 --token-file monday.token", 1, "unknown_payee")

	// An operator may still choose that number.
	o.run("account open "+lost+" --name Tailor", 0, "")
	o.run("account deposit "+lost+" 50.00", 0, "")
	o.run("balance "+lost+" --token-file bakery.token", 1, "ended by a restore")
	o.run("pay "+lost+" earth:1 1.00 --token-file bakery.token", 1, "ended by a restore")
	o.run("token issue --account "+lost+" --out tailor.token", 0, "")
	o.run("pay "+lost+" earth:1 1.00 --token-file tailor.token", 0, "Accepted")
}

func TestRestoreRevivesNoRevokedToken(t *testing.T) {
	for _, from := range []string{"monday", "--from-peers"} {
		t.Run(from, func(t *testing.T) {
			o := newRunbook(t)
			o.run("token issue --role gateway --at mars --out gateway.token", 0, "")
			o.backUpMars("monday")
			o.run("token issue --role operator --at mars --out operator.token", 0, "")
			leaked := []string{"gateway.token", "monday.token", "operator.token"}
			for _, file := range leaked {
				o.run("token revoke "+file, 0, "Revoked")
			}
			o.awaitHealth(openings)

			o.restoreMars(from)
			o.awaitCalm(openings)
			for _, file := range leaked {
				o.run("pay mars:1 earth:1 1.00 --json --token-file "+file, 1, "token_revoked")
			}
			o.run("token issue --account mars:1 --out new.token", 0, "")
			o.run("down", 0, "")
			o.run("up --detach", 0, "")
			o.run("balance mars:1 --json --token-file monday.token", 1, "token_revoked")
			o.run("pay mars:1 earth:1 1.00 --token-file new.token", 0, "Accepted")
		})
	}
}
