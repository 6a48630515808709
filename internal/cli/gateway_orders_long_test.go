//go:build long

package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// gateway runs the guide's gateway for a bank at Mars, whose account mars:100 opens with 500.00.
type gateway struct{ *operator }

const gatewaysBank = "token issue --role bank --at mars --accounts 100-199 --deposit-limit 1000.00 --out "

func newGateway(t *testing.T) gateway {
	g := gateway{newRunbook(t)}
	g.run(gatewaysBank+"bank.token", 0, "")
	g.run("account open mars:100 --name Bakery --balance 500.00 --token-file bank.token", 0, "")
	return g
}

func (g gateway) says(token, line string, code int, want string) {
	g.t.Helper()
	root, err := filepath.Abs("../..")
	g.check(err)
	cmd := exec.CommandContext(g.t.Context(), "python3", append([]string{filepath.Join(root, "examples/gateway.py")}, strings.Fields(line)...)...)
	cmd.Dir, cmd.Env = g.dir, append(os.Environ(), "PYTHONPATH="+filepath.Join(root, "sdk/python/src"), "PYTHONDONTWRITEBYTECODE=1",
		"MERIDIAN_API="+g.lab().Replica(mars, 0).API, "MERIDIAN_TOKEN_FILE="+token)
	if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
		g.t.Fatalf("gateway.py %s: %v, want the exit code %d and %q:\n%s", line, err, code, want, out)
	}
}

func TestTheGatewayLeavesAnOrderOpenWhileItsTokenHasEnded(t *testing.T) {
	g := newGateway(t)
	g.run(gatewaysBank+"old.token", 0, "")
	g.run("pay mars:100 mars:1 12.50 --key order --token-file old.token", 0, "") // the attempt whose answer was lost
	g.run("token revoke old.token", 0, "")
	g.says("old.token", "pay order mars:100 mars:1 1250", 1, "order is not settled")
	g.says("bank.token", "pay order mars:100 mars:1 1250", 0, "order accepted")

	// Neither an order that no token could pay, nor one that this token can't, holds up the next.
	g.says("bank.token", "pay zero mars:100 mars:1 0", 0, "zero invalid invalid_amount")
	g.says("bank.token", "pay foreign mars:1 mars:100 1", 1, "foreign is not settled")
	g.says("bank.token", "pay next mars:100 mars:1 50", 0, "next accepted")
	g.run("balance mars:100", 0, "487.00")
}

func TestTheGatewayPaysAgainOnlyTheOrdersThatARestoreLost(t *testing.T) {
	t.Run("an order comes first", func(t *testing.T) {
		newGateway(t).loseOrders("pay repeated mars:100 earth:1 4", "repeated accepted mars-5.")
	})
	t.Run("a close comes first", func(t *testing.T) { newGateway(t).loseOrders("close", "which hold 49900.") })
}

// loseOrders has a restore keep one order and lose four, one of which looks like it. The gateway's first command after it must say what is wanted.
func (g gateway) loseOrders(first, want string) {
	g.awaitHealth(5)
	g.backUpMars("monday")
	g.says("bank.token", "pay kept mars:100 earth:1 100", 0, "kept accepted mars-4\n")
	g.awaitHealth(6)
	g.run("fault blackout mars>earth", 0, "")
	g.says("bank.token", "pay posted mars:100 earth:1 2000", 0, "posted accepted mars-5\n")
	g.says("bank.token", "close", 0, "which hold 47900.")
	g.says("bank.token", "pay unposted mars:100 earth:1 30000", 0, "unposted accepted mars-6\n")
	g.says("bank.token", "pay repeated mars:100 earth:1 4", 0, "repeated accepted mars-7\n")
	g.says("bank.token", "pay twin mars:100 earth:1 100", 0, "twin accepted mars-8\n")

	g.loseDisks("mars/1", "mars/2", "mars/3")
	g.run("fault restore mars", 0, "")
	g.run("backup restore monday --replica mars/1 --keep-tokens --yes", 0, "")
	g.run("fault restart mars", 0, "")
	g.awaitOutput("balance mars:100", 0, "499.00")
	g.run(gatewaysBank+"new.token", 0, "")

	g.says("new.token", first, 0, want)
	g.says("new.token", "close", 0, "Reconciled")
	g.says("new.token", "pay kept mars:100 earth:1 100", 0, "kept accepted mars-4\n")
	g.run("balance mars:100", 0, "177.96")
	g.says("new.token", "close", 0, "which hold 17796.")
}
