package network

import (
	"strings"
	"testing"
)

func TestABoundedDiskNeedsTwoStores(t *testing.T) {
	for _, c := range []struct {
		vault, archive, disk, refusal string
	}{
		{"/mnt/a", "s3://b/mars", "0.5 TiB", ""},
		{"/mnt/a", "/mnt/ab", "16GiB", ""},
		{"/mnt/a", "", "500 GiB", "needs an archive"},
		{"", "/mnt/b", "500 GiB", "needs a vault"},
		{"none", "/mnt/b", "500 GiB", "needs a vault"},
		{"/mnt/a", "/mnt/a/old/", "500 GiB", "same place"},
		{"/mnt/a", "/mnt/b", "15 GiB", "at least"},
		{"/mnt/a", "/mnt/b", "500 GB", "not a size"},
		{"/mnt/a", "/mnt/b", "-1 GiB", "not a size"},
		{"/mnt/a", "/mnt/b", "NaN GiB", "not a size"},
	} {
		o := Outpost{Replicas: []Replica{{API: "mars:1"}}, Vault: c.vault, Archive: c.archive}
		var err error
		if o.Disk, err = ParseDisk(c.disk); err == nil {
			err = o.checkStores(false)
		}
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
