package cli_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"os"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/trust"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestRenewingFromAnAdminFolderThatMissedARotation(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.check(os.Mkdir(o.path("site"), 0o700))
	o.run("keys export mars --out site/admin", 0, "")
	o.run("keys rotate mars --now", 0, "generation 1")
	o.run("certs renew --dir site/admin", 0, "")
	pair, err := tls.LoadX509KeyPair(o.path("site/mars-1/tls.pem"), o.path("site/mars-1/tls.pem"))
	o.check(err)
	if got := trust.Generation(pair.Leaf); got != 1 {
		t.Errorf("the new certificate is of generation %d, which has ended", got)
	}
	ca, err := os.ReadFile(o.path("site/admin/ca.crt"))
	if o.check(err); !bytes.Contains(ca, []byte("Ended: mars before generation 1")) {
		t.Error("the folder still trusts the ended certificates")
	}

	// The network's folder catches up with Mars, and its token for Earth, which has had no rotation, still works.
	o.run("keys rotate mars --now --dir site/admin", 0, "generation 2")
	o.run("certs renew", 0, "")
	o.run("balance mars:1", 0, "")
	o.run("balance earth:1", 0, "")
}

func TestNoNewFolderHasKeysThatAnotherAdminFolderEnded(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.check(os.Mkdir(o.path("site"), 0o700))
	o.run("keys export earth --out site/admin", 0, "")
	for i, c := range []struct{ command, folder string }{
		{"keys export earth --out spare", "spare"},
		{"replica add earth --timeout 2m", ".meridian/earth-4"},
		{"replica replace earth/3 --yes", ".meridian/earth-3"},
	} {
		generation := fmt.Sprint("generation ", i+1)
		o.write("site/admin/network.toml", o.contentsOf(".meridian/admin")["/.meridian/admin/network.toml"])
		o.run("keys rotate earth --now --dir site/admin --timeout 2m", 0, generation)
		o.run(c.command, 0, "")
		ca, err := os.ReadFile(o.path(c.folder + "/ca.crt"))
		if o.check(err); !bytes.Contains(ca, []byte("Ended: earth before "+generation)) {
			t.Errorf("%s wrote a folder that trusts the ended certificates", c.command)
		}
		for _, r := range o.lab().ReplicasAt(0) {
			labtest.Await(t, r.Name+" to vote", func() bool {
				status, _ := o.lab().Status(t.Context(), r)
				return slices.Contains([]string{"leader", "follower"}, status.GetReplica().GetRole())
			})
		}
	}
}
