package cli_test

import (
	"os"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestAnAdminFolderOverwritesNoNewerNetworkFile(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("keys export mars --out .meridian/mars-admin", 0, "")
	o.run("replica add mars --dir .meridian/mars-admin", 0, "votes")
	o.run("replica add earth --timeout 30s", 1, "over this admin folder's")
	o.run("replica replace earth/1", 1, "over this admin folder's")
	o.check(os.Rename(o.path(".meridian/mars-admin/network.toml"), o.path(".meridian/admin/network.toml")))
	o.run("replica add earth", 0, "votes")
}
