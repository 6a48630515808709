//go:build long

package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
)

const adminToken = ".meridian/admin/mars.token"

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

func TestRestoreGivesABankNoEarlierLimitAndNoLostNumber(t *testing.T) {
	const issue, open = "token issue --role bank --at mars --accounts 100-199 ", "account open mars --name Bakery --json --token-file bank.token"
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.run(issue+"--deposit-limit 500.00 --key found --out bank.token", 0, "")
	o.backUpMars("monday")
	o.run("fault blackout mars", 0, "")
	o.awaitStatus("mars>earth   dark")
	o.run(issue+"--deposit-limit 1.00", 0, "")
	o.run(open, 0, `"mars:100"`)

	o.restoreMars("monday --keep-tokens")
	o.awaitCalm(openings + 1) // with the entry that gave the bank its accounts
	o.run(open, 1, "no_account_numbers")
	o.run("account open mars:120 --name Tailor --balance 2.00 --json --token-file bank.token", 1, "deposit_limit")
	o.run(issue, 1, "--deposit-limit")
	o.run(issue+"--deposit-limit 500.00 --key found", 1, "with a new key")
	o.run(issue+"--deposit-limit 1.00 --unused-accounts 150-200", 2, "200 are not")
	o.run(issue+"--deposit-limit 1.00 --unused-accounts 150-199", 0, "")
	o.run(open+" --balance 1.00", 0, `"mars:150"`)
}

func TestRestoreRevivesNoRevokedToken(t *testing.T) {
	for _, from := range []string{"monday", "--from-peers"} {
		t.Run(from, func(t *testing.T) {
			o := newRunbook(t)
			o.run("token issue --role gateway --at mars --out gateway.token", 0, "")
			if _, err := o.mars().IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.RoleOperator, Label: token.AdminLabel}); err == nil {
				t.Error("a token can pass for the admin folder's")
			}
			o.backUpMars("monday")
			o.run("token issue --role operator --at mars --out operator.token", 0, "")
			o.copyFile(adminToken, "admin.token")
			leaked := []string{"gateway.token", "monday.token", "operator.token", "admin.token"}
			for _, file := range leaked {
				o.run("token revoke "+file, 0, "Revoked")
			}
			o.awaitHealth(openings)

			o.run("fault blackout mars", 0, "")
			o.loseDisks("mars/1", "mars/2", "mars/3")
			o.run("backup restore "+from+" --replica mars/1 --yes", 0, "admin/mars.token")
			o.run("fault restart mars", 0, "")
			o.awaitStatus("ALARM at mars: recovering")
			for _, file := range leaked {
				o.run("token issue --role operator --json --token-file "+file, 1, "token_revoked")
			}
			o.run("token list --at mars --token-file "+adminToken, 0, "")
			o.run("fault restore mars", 0, "")
			o.awaitCalm(openings)
			for _, file := range leaked {
				o.run("pay mars:1 earth:1 1.00 --json --token-file "+file, 1, "token_revoked")
			}
			o.run("token issue --account mars:1 --out new.token", 0, "")
			o.run("down", 0, "")
			o.run("up --detach", 0, "")
			o.run("balance mars:1 --json --token-file admin.token", 1, "token_revoked")
			o.run("balance mars:1 --json --token-file monday.token", 1, "token_revoked")
			o.run("pay mars:1 earth:1 1.00 --token-file new.token", 0, "Accepted")
		})
	}
}

// In production the admin folder is on no replica's machine, so it hears nothing of a restore. It
// hears nothing of a revocation through the API either.
func TestProductionRestoreEndsTheAdminFoldersToken(t *testing.T) {
	o, stops := newProduction(t)
	o.run("backup create monday --dir machines/mars-1", 0, "")
	o.copyFile(adminToken, "leaked.token")
	o.run("token issue --role operator --at mars --out operator.token", 0, "")
	atMars := " --dir nowhere --api " + o.lab().Replica(mars, 0).API + " --token-file "
	o.run("token revoke leaked.token"+atMars+"operator.token", 0, "Revoked")

	machines := []string{"mars-1", "mars-2", "mars-3"}
	for _, name := range machines {
		stops[name]()
		o.check(os.RemoveAll(filepath.Join(o.dir, "machines", name, "data")))
	}
	o.run("backup restore monday --dir machines/mars-1 --yes", 0, "machines/mars-1/mars.token")
	for _, name := range machines {
		o.serve(name)
	}
	o.run("pay mars:1 earth:1 1.00 --timeout 2m", 0, "Accepted")
	o.run("pay mars:1 earth:1 2.00"+atMars+"machines/mars-1/mars.token", 0, "Accepted")
	o.run("pay mars:1 earth:1 3.00 --token-file leaked.token", 1, "ended by a restore")
	if list := o.run("token list --at mars", 0, token.RestoreLabel); !regexp.MustCompile(`revoked +admin/mars.token`).Match(list) {
		t.Errorf("the admin folder's token is not listed as revoked:\n%s", list)
	}

	// A renewal asks the outpost, since the folder's file is from before the restore.
	o.run("certs renew", 0, "")
	o.run("balance mars:1 --token-file "+adminToken, 0, "Greenhouse")
	for _, renewal := range []string{"token revoke " + adminToken, "certs renew"} {
		o.run(renewal, 0, "")
		o.run("balance mars:1 --token-file "+adminToken, 0, "Greenhouse")
	}
	o.run("balance mars:1 --json --token-file leaked.token", 1, "token_revoked")
	o.run("balance mars:1 --json --token-file machines/mars-1/mars.token", 1, "token_revoked")
}

func TestAWaitingReplicaTakesVouchOnlyFromAFolder(t *testing.T) {
	o := newRunbook(t)
	o.run("token issue --role operator --at mars --out leaked.token", 0, "")
	o.run("fault isolate mars/1", 0, "")
	o.run("token revoke leaked.token", 0, "Revoked")
	o.run("fault kill mars", 0, "")
	o.run("fault rejoin mars/1", 0, "")
	o.run("fault reboot mars/1", 0, "")
	o.run("fault reboot mars/2", 0, "")
	o.awaitStatus("replica vouch")
	for _, file := range []string{"leaked.token", adminToken} {
		o.run("replica vouch mars/1 --yes --token-file "+file, 1, "can't tell whether the token has been revoked")
	}
	o.run("replica vouch --dir .meridian/mars-1 --yes", 0, "mars/1 now votes")
	o.run("replica vouch mars/2 --yes", 0, "mars/2")
	o.run(payBefore, 0, "accepted")
}
