package cli_test

import (
	"os"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab"
)

func TestANetworkTakesOverNoFolder(t *testing.T) {
	o := newOperator(t)
	o.check(os.MkdirAll(o.path("big/lab"), 0o700))
	o.write("big/lab/results.csv", "mine")
	o.run("init --network network.toml --accounts accounts.csv --dir folders", 0, "")
	for dir, why := range map[string]string{"big": "big/lab exists already", "folders/admin": "own folders", "folders/mars-1": "own folders"} {
		before := o.contentsOf(dir)
		o.run("init --network network.toml --accounts accounts.csv --dir "+dir, 1, why)
		if dir != "folders/admin" { // which names its network
			o.run(upSmall+" --detach --dir "+dir, 1, why)
		}
		o.requireUnchanged(dir, before)
	}

	// An earlier release let a network be made inside the admin folder.
	o.run("init --network network.toml --accounts accounts.csv --dir staging", 0, "")
	o.check(os.Rename(o.path("staging/admin"), o.path("folders/admin/admin")))
	o.run("down --json --dir folders/admin", 0, `/folders"`)
}

func TestAFolderWithOnlyACertificateIsNoReplicas(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run("init --network network.toml --accounts accounts.csv --base-port 0", 0, "")
	o.check(os.Rename(o.path(".meridian/mars-1"), o.path("moved")))
	o.run("certs renew", 0, "")
	l, err := lab.Attach(o.path(".meridian"))
	o.check(err)
	if !l.Replica(0, 0).Here() || l.Replica(1, 0).Here() {
		t.Error("a replica that was moved away is looked for beside the admin folder, where it would show as down")
	}
}
