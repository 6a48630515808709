package cli_test

import (
	"os"
	"path/filepath"
	"testing"
)

const withAReceiver = `
[[outpost]]
name = "earth"
replica = [{ api = "127.0.0.1:1", raft = "127.0.0.1:2", link = "127.0.0.1:3" }]
[[outpost]]
name = "mars"
receiver = "127.0.0.1:4"
replica = [{ api = "127.0.0.1:5", raft = "127.0.0.1:6", link = "127.0.0.1:7" }]
[[link]]
between = ["earth", "mars"]
delay = "1s"
rate = "2 Mbit/s"
mtu = 1280
`

// Nothing here gets as far as binding an address.
func TestAReceiverHasAFolderWithoutSecrets(t *testing.T) {
	o := newOperator(t)
	o.write("network.toml", withAReceiver)
	o.run("init --network network.toml", 0, "meridian receiver mars --dir")
	files, err := os.ReadDir(filepath.Join(o.dir, ".meridian", "mars-receiver"))
	if o.check(err); len(files) != 1 || files[0].Name() != "network.toml" {
		t.Errorf("its folder holds %v", files)
	}
	o.run("receiver earth --dir .meridian/mars-receiver", 1, "gives earth no receiver")
	o.run("receiver pluto --dir .meridian/mars-receiver", 1, `no outpost "pluto"`)
	o.run("receiver mars --dir nowhere", 1, "network file")
}
