package cli_test

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

func TestAnEmptyVaultHasNotAnsweredARestoreOrAMove(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.awaitBackup("monday", "mars/1")
	o.run("account freeze mars:1 --timeout 2m", 0, "") // which waits for the vault
	o.destroyMars()
	o.check(os.Rename(o.path(".meridian/mars-vault"), o.path("earlier")))
	o.run("vault create mars", 0, "Made the vault")

	o.run("backup restore monday --replica mars/1 --yes", 1, "is empty")
	o.run("outpost move mars --beside earth --yes", 1, "is empty")
	o.run("backup restore monday earlier --replica mars/1 --yes", 0, "Restored mars/1 from earlier")
}

func TestABucketCanBeNamedAsACopyAndIsNotGivenUpWhileItIsAway(t *testing.T) {
	longtest.Slow(t)
	var away atomic.Bool
	s3 := vaulttest.FakeS3(t)
	bucket := "s3://vaults/mars" + vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if away.Load() {
			panic(http.ErrAbortHandler)
		}
		s3.ServeHTTP(w, r)
	}))
	o := newOperator(t)
	o.env = []string{"AWS_ACCESS_KEY_ID=" + vaulttest.KeyID, "AWS_SECRET_ACCESS_KEY=" + vaulttest.KeySecret}
	o.write("network.toml", strings.Replace(twoOutposts, `name = "mars"`, `name = "mars"`+"\n"+`vault = "`+bucket+`"`, 1))
	o.write("accounts.csv", "account,name,balance\nearth:1,Depot,0\nmars:1,Greenhouse,1000.00\n")
	o.run(upSmall+" --detach", 0, "")
	o.run("account freeze mars:1 --timeout 2m", 0, "")
	o.destroyMars()
	away.Store(true)
	out, err := o.command("backup restore --from-vault --replica mars/1 --yes").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "That may pass") || strings.Contains(string(out), "--discard") {
		t.Errorf("with the store away, it gave %v: %s", err, out)
	}
	away.Store(false)
	o.run("backup restore --discard vault --replica mars/1 --yes "+bucket, 0, "Restored mars/1 from s3://vaults/mars")
}

func TestAMoveThatLeftAFolderHalfWrittenCanBeRunAgain(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("account freeze mars:1 --timeout 2m", 0, "") // which waits for the vault
	o.destroyMars()
	o.check(os.Remove(o.path(".meridian/mars-1/secrets.toml")))
	o.run("outpost move mars --beside earth --yes", 0, "Restored mars from vault")
}

func TestInitTakesNoOutpostWithNoVaultUnlessItsFileSaysSo(t *testing.T) {
	o := newOperator(t)
	const mars = "[[outpost]]\nname = \"mars\"\nreplica = [{ api = \"m.invalid:7400\", raft = \"m.invalid:7401\", link = \"m.invalid:7402\" }]\n"
	o.write("network.toml", mars)
	o.run("init --network network.toml --dir made", 1, `or else vault = "none"`)
	o.write("network.toml", mars+"vault = \"none\"\n")
	o.run("init --network network.toml --dir made", 0, "have no vault")
}
