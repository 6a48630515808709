//go:build long

package cli_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab/labtest"
)

// Vesta's link would need half an hour of wall time for this history.
func TestANewcomerTakesTheHistoryFromABackup(t *testing.T) {
	o := newOperator(t)
	o.write("accounts.csv", "account,name,balance\nearth-1:1,Depot,1000000000.00\nearth-1:2,Shop,0\n")
	o.write("network.toml", "[[outpost]]\nname = \"earth-1\"\nreplicas = 1\n")
	o.run(upSmall+" --detach", 0, "")
	o.run("backup create young --replica earth-1/1", 0, "")
	c, err := o.lab().Client(0)
	o.check(err)
	defer c.Close()
	const snapshot = ".meridian/earth-1-1/data/snapshot"
	for before, n := o.digest(snapshot), 0; o.digest(snapshot) == before; {
		batch := &api.PayBatchRequest{}
		for range 5000 {
			n++
			batch.Payments = append(batch.Payments, &api.Payment{Key: fmt.Sprintf("bulk-%08d", n), From: "earth-1:1", To: "earth-1:2", AmountMinor: int64(1 + n*n%9973)})
		}
		_, err := c.PayBatch(t.Context(), batch)
		o.check(err)
	}
	o.run("backup create old --replica earth-1/1", 0, "")
	o.run("outpost add vesta --link earth-1 --delay 2s --rate 4kbit/s --replicas 1", 0, "")

	o.run("outpost carry young --replica vesta/1", 1, "too little history")
	o.run("outpost carry nowhere --replica vesta/1", 1, "no vault")
	o.run("fault kill vesta", 0, "")
	data, mount := o.path(".meridian/vesta-1/data"), o.path("disk")
	o.check(errors.Join(os.Rename(data, mount), os.Symlink(mount, data)))
	o.run("fault restart vesta", 0, "")
	labtest.Await(t, "Vesta to note where its data is", func() bool {
		place, _ := os.ReadFile(o.path(".meridian/vesta-1/data-place.toml"))
		return strings.Contains(string(place), "/disk")
	})
	o.run("fault kill vesta", 0, "")
	o.check(errors.Join(os.Rename(mount, mount+".unmounted"), os.Mkdir(mount, 0o700)))
	o.run("outpost carry old --replica vesta/1", 1, "is not mounted")
	o.check(errors.Join(os.Remove(mount), os.Rename(mount+".unmounted", mount)))

	service := cmp.Or(os.Geteuid(), 65534) // only root can give a file away
	o.check(os.Chown(mount, service, -1))
	o.run("outpost carry old --replica vesta/1", 0, "entries from a copy of earth-1")
	o.check(filepath.Walk(filepath.Join(mount, "carried-history"), func(path string, info os.FileInfo, err error) error {
		if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != service {
			t.Errorf("%s is not the replica's user's", path)
		}
		return err
	}))
	o.run("fault restart vesta", 0, "")
	labtest.Await(t, "the copy to be used up", func() bool {
		_, err := os.Stat(o.path(".meridian/vesta-1/data/carried-history"))
		return err != nil
	})
	labtest.Await(t, "Vesta's log to say that it used the copy", func() bool {
		log, err := os.ReadFile(o.path(".meridian/vesta-1/log"))
		return err == nil && strings.Contains(string(log), "has all of the carried history")
	})
}
