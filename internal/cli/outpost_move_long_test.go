//go:build long

package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// payIntoVault has Mars pay 4.50 that only its disks and its vault get.
func (o *operator) payIntoVault() {
	o.run("fault blackout mars", 0, "")
	o.run("pay mars:1 earth:1 4.50 --timeout 2m", 0, "")
	labtest.Await(o.t, "the vault", func() bool {
		out, _ := o.command("payment cancel --payer mars:1 --key unused --json").Output()
		return strings.Contains(string(out), `"vault":"stored"`)
	})
}

func TestAMoveToANewVaultKeepsWhatTheOldOneHas(t *testing.T) {
	o := newFundedMars(t)
	o.run("conjunction plan mars --start +9d --for 14d --yes", 0, "")
	o.payIntoVault()
	o.destroyMars()
	const move, old = "outpost move mars --beside earth --vault new-vault --yes", ".meridian/mars-vault"
	o.check(os.Rename(o.path(old), o.path("unmounted")))
	before := o.contentsOf(".meridian/admin/network.toml")
	o.run(move, 1, "Nothing was changed")
	o.requireUnchanged(".meridian/admin/network.toml", before)

	o.check(os.Rename(o.path("unmounted"), o.path(old)))
	o.run(move, 0, "Restored mars from vault")
	o.run("fault restore mars", 0, "")
	labtest.Await(t, "Mars to serve", func() bool { return o.command("balance mars:1").Run() == nil })
	o.run("balance mars:1", 0, "995.50")
	o.run("vault create mars", 0, "new-vault is the vault of mars already")
	o.awaitOutput("conjunction list mars --json", 0, "[]") // the plan was the old site's
}

func TestAMoveThatKeepsTokensEndsThoseThatItNames(t *testing.T) {
	o := newFundedMars(t)
	var leaked struct{ ID string }
	o.check(json.Unmarshal(o.run("token issue --account mars:1 --out leaked.token --timeout 2m --json", 0, ""), &leaked))
	o.run("token issue --account mars:1 --out kept.token --timeout 2m", 0, "")
	o.payIntoVault()
	o.destroyMars()
	const move = "outpost move mars --beside earth --yes --keep-tokens --revoke "
	before := o.contentsOf(".meridian/admin/network.toml")
	o.run(move+"mistyped", 2, "--revoke")
	o.requireUnchanged(".meridian/admin/network.toml", before)

	o.run(move+leaked.ID, 0, "Restored mars from vault")
	o.run("fault restore mars", 0, "")
	o.run("balance mars:1 --token-file kept.token --timeout 2m", 0, "995.50")
	o.run("balance mars:1 --token-file leaked.token --timeout 2m", 1, "revoked")
}

// The new vault never gets anything, so only the old one has the payment.
func TestAMoveThatIsRunAgainReadsTheVaultThatItLeft(t *testing.T) {
	o := newFundedMars(t)
	o.payIntoVault()
	o.destroyMars()
	o.run("fault fill-vault mars", 0, "")
	const move = "outpost move mars --beside earth --vault new-vault --yes"
	o.run(move, 0, "Restored mars from vault")
	o.destroyMars()
	o.run(move, 0, "mars-vault, as of")
	o.run("fault restore mars", 0, "")
	o.run("balance mars:1 --timeout 2m", 0, "995.50")
}

func TestAMoveReadsWhatAnyReplicaHasSetAsideAndARefusalStopsNone(t *testing.T) {
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.run("fault kill mars/1", 0, "")
	o.run("fault kill mars/3", 0, "")
	o.awaitOutput("outpost move mars mistyped --beside earth --yes", 1, "Nothing was changed")
	if o.lab().Replica(mars, 1).PID() == 0 {
		t.Error("the refusal has stopped mars/2")
	}
	for _, line := range []string{"kill mars", "wipe mars/1", "wipe mars/3"} {
		o.run("fault "+line, 0, "")
	}
	aside, err := folder.SetDataAside(o.lab().Replica(mars, 1).Dir)
	o.check(err)
	o.run("outpost move mars --beside earth --yes", 0, "Restored mars from "+aside)
}

// namesSetAside reports whether a command gives the new path of the data that mars/2 had set aside.
func namesSetAside(t *testing.T, stopped, command string) bool {
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.run("fault kill "+stopped, 0, "")
	second := o.lab().Replica(mars, 1)
	o.check(errors.Join(os.CopyFS(o.path("copy"), os.DirFS(second.DataDir())), os.Rename(o.path("copy"), filepath.Join(second.DataDir(), "set-aside"))))
	said := string(o.run(command, 0, ""))
	moved, err := filepath.Glob(filepath.Join(second.Dir, "data.old-*", "set-aside"))
	if err != nil || len(moved) != 1 {
		t.Fatalf("the data is now in %q: %v", moved, err)
	}
	return strings.Contains(said, strings.TrimPrefix(moved[0], filepath.Dir(second.Dir)))
}

func TestAMoveAndAReplacementNameTheDataThatAReplicaHadSetAside(t *testing.T) {
	for name, c := range map[string]struct{ stopped, command string }{
		"move":         {"mars", "outpost move mars --beside earth --yes"},
		"move as JSON": {"mars", "outpost move mars --beside earth --yes --json"},
		"replace":      {"mars/2", "replica replace mars/2 --yes"},
	} {
		t.Run(name, func(t *testing.T) {
			if !namesSetAside(t, c.stopped, c.command) {
				t.Error("the command doesn't name the folder")
			}
		})
	}
}

func TestAMoveRefusesADarkOutpostThatStillWritesToItsVault(t *testing.T) {
	o := newFundedMars(t)
	o.payIntoVault()

	// The command gets an admin folder that, as in space, reaches neither Mars's API nor its processes.
	o.check(os.CopyFS(o.path("office/admin"), os.DirFS(o.path(".meridian/admin"))))
	n := o.lab().Network.Clone()
	n.Outposts[mars].Vault = o.path(".meridian/mars-vault")
	for slot := range n.Outposts[mars].Replicas {
		n.Outposts[mars].Replicas[slot].API = freeAddresses(o).Outposts[0].Replicas[0].API
	}
	o.check(folder.WriteNetwork(o.path("office/admin"), n))
	o.run("outpost move mars --beside earth --yes --dir office", 1, "still running")
}

// It is switched off during the move, as if it were dark. The new site has no link with its old neighbour.
// awaitDismissals waits until an address has twice been sent a dismissal that counts a closing.
func (o *operator) awaitDismissals(address string) {
	socket, err := net.ListenPacket("udp", address)
	o.check(err)
	defer socket.Close()
	o.check(socket.SetReadDeadline(time.Now().Add(3 * time.Minute)))
	for seen, datagram := 0, make([]byte, 1500); seen < 2; {
		n, _, err := socket.ReadFrom(datagram)
		if o.check(err); n == 59 && datagram[0] == 5 && datagram[3] > 0 {
			seen++
		}
	}
}

func TestTheOldSiteOfAMovedOutpostStopsOnceItCanBeReached(t *testing.T) {
	o, stops := newProduction(t)
	o.run("pay mars:1 earth:1 1.00 --wait final", 0, "")
	n := o.lab().Network
	ceres, err := n.Outpost("ceres")
	o.check(err)
	beside := "earth"
	if n.Name(n.Neighbours(ceres)[0]) == beside {
		beside = "mars"
	}
	stops["ceres-1"]()
	o.check(os.CopyFS(o.path("old/admin"), os.DirFS(o.path(".meridian/admin"))))
	o.check(os.Rename(o.path("machines/ceres-1"), o.path("machines/old-site")))
	at := freeAddresses(o).Outposts[0].Replicas[0]
	o.run(fmt.Sprintf("outpost move ceres --beside %s --delay 10ms --yes --replica %s,%s,%s", beside, at.API, at.Raft, at.Link), 0, "Copy each")
	o.ship("ceres-1")
	o.serve("ceres-1")
	o.run("pay mars:1 earth:1 1.00 --wait final --timeout 3m", 0, "")

	// The other folders' files still have the old site.
	stale := n.Clone()
	stale.Outposts[ceres].Replicas[0].Link = "127.0.0.1:1"
	o.check(folder.WriteNetwork(o.path("machines/"+beside+"-1"), stale))
	labtest.Await(t, "the edit to be refused", func() bool {
		out, _ := o.command("status --json").Output()
		return strings.Contains(string(out), "is from before ceres moved")
	})
	o.check(folder.WriteNetwork(o.path("machines/"+beside+"-1"), n))

	// The former neighbour gets a file without the old site, and keys that the old site can't check.
	former := n.Name(n.Neighbours(ceres)[0])
	o.awaitDismissals(n.Outposts[ceres].Replicas[0].Link)
	for name, stop := range stops {
		if strings.HasPrefix(name, former) {
			o.copyFile(".meridian/admin/network.toml", "machines/"+name+"/network.toml")
			stop()
			o.serve(name)
		}
	}
	o.run("balance "+former+":1 --timeout 2m", 0, "")
	o.run("keys rotate "+former+" --now --timeout 2m", 0, "")

	o.serve("old-site")
	labtest.Await(t, "the old site to halt", func() bool {
		out, _ := o.command("status --dir old").Output()
		return strings.Contains(string(out), "a restore that this one knows nothing of")
	})
	o.run("account open ceres --name Ada --timeout 2m", 0, "")
}
