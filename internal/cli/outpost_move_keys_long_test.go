//go:build long

package cli_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// stealAndEnd copies a folder of Mars's, and then ends its keys from Mars's own admin folder, which had rotated them before.
func (o *operator) stealAndEnd() (thief *folder.Replica) {
	o.run("keys export mars --out mars-admin", 0, "")
	o.run("keys rotate mars --dir mars-admin --timeout 2m", 0, "generation 1")
	o.check(os.Mkdir(o.path("stolen"), 0o700))
	for _, name := range []string{"secrets.toml", "network.toml", "anchor.toml", "genesis", "ca.crt", "tls.pem"} {
		o.copyFile(".meridian/mars-3/"+name, "stolen/"+name)
	}
	o.run("keys rotate mars --now --dir mars-admin --timeout 2m", 0, "generation 2")
	thief, err := folder.Load(o.path("stolen"))
	o.check(err)
	return thief
}

// loseMarsSite leaves none of its replicas' folders.
func (o *operator) loseMarsSite() {
	o.run("fault kill mars", 0, "")
	for _, r := range o.lab().ReplicasAt(mars) {
		o.check(os.RemoveAll(r.Dir))
	}
}

// accepts reports whether a caller accepts a server's certificate.
func (o *operator) accepts(caller, server *tls.Config) bool {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	o.check(err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, conn) // the caller reports the outcome
			conn.Close()
		}
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), caller)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (o *operator) requireShutOut(thief *folder.Replica) {
	o.t.Helper()
	moved, err := folder.Load(o.path(".meridian/mars-1"))
	o.check(err)
	sound, err := folder.Load(o.path(".meridian/mars-2"))
	o.check(err)
	if o.accepts(moved.TLS.PeerClient(2), thief.TLS.Server()) || !o.accepts(moved.TLS.PeerClient(1), sound.TLS.Server()) {
		o.t.Fatal("the moved outpost takes the stolen disk for a peer, or refuses a real one")
	}
	text, err := thief.DirectToken(token.Operator)
	o.check(err)
	o.write("thief.token", text)
	o.awaitOutput(readWith+"thief.token --timeout 2m", 1, endedByRotation)
}

func (o *operator) payBothWays(key string) {
	o.t.Helper()
	o.run("pay mars:1 earth:1 1.00 --wait final --timeout 3m --key there-"+key, 0, "")
	o.run("pay earth:1 mars:1 1.00 --wait final --timeout 3m --key back-"+key, 0, "")
}

func TestAMoveBringsBackNoKeyThatAnotherAdminFolderEnded(t *testing.T) {
	// Only one of them knows of the rotation, or none does.
	for name, c := range map[string]struct {
		dark  bool
		flags string
	}{
		"the survivor": {false, "--discard vault"},
		"the vault":    {true, "--keep-tokens"},
		"nobody":       {true, "--discard vault"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newRunbookOn(t, threeOutposts)
			if c.dark {
				o.run("fault blackout mars", 0, "")
			}
			o.run("token issue --account mars:1 --out ended.token --timeout 2m", 0, "")
			thief := o.stealAndEnd()
			o.run("token issue --account mars:1 --out later.token --dir mars-admin --timeout 2m", 0, "")
			if !c.dark {
				o.awaitKeys()
			}
			o.payIntoVault()
			o.loseMarsSite()
			move := "outpost move mars --beside earth --yes " + c.flags
			if !c.dark { // the second run stands for a first that was cut off
				o.run(move, 0, "Restored mars")
				o.loseMarsSite()
			}
			o.run(move, 0, "Restored mars")
			o.run("fault restore mars", 0, "")
			o.requireShutOut(thief)
			o.payBothWays("moved")
			o.awaitKeys()
			o.run(readWith+"ended.token", 1, endedByRotation)
			if c.flags == "--keep-tokens" {
				o.run(readWith+"later.token", 0, "")
				if o.contentsOf("mars-admin")["/mars-admin/mars.ca.crt"] != o.contentsOf(".meridian/admin")["/.meridian/admin/mars.ca.crt"] {
					t.Error("the clients whose tokens were kept need another root")
				}
			}
			o.run("keys rotate mars --now --dir mars-admin --timeout 2m", 0, "in place of any earlier file")
			o.payBothWays("rotated")
		})
	}
}

func TestAMoveBesideThePreviousReleaseBringsBackNoEndedKey(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	u.run("pay mars:1 earth:1 9.00 --wait final --timeout 2m", 0, "")
	thief := u.stealAndEnd()
	u.awaitKeys()
	u.loseMarsSite()
	u.install(u.new) // for the new site alone
	// Earth is the old site's only neighbour, and with new keys it could not tell that site to stop.
	u.run("outpost move mars --beside earth --discard vault --yes", 0, "`meridian keys rotate mars --now`")
	u.run("fault restore mars", 0, "")
	u.payBothWays("moved")
	u.requireShutOut(thief)
	u.run("keys rotate mars --now --timeout 2m", 0, "")
	u.payBothWays("rotated")

	// Ceres is no neighbour of it, so this move ends the keys at once.
	u.loseMarsSite()
	u.run("outpost move mars --beside ceres --yes", 0, "Its earlier keys have ended")
	u.payBothWays("moved-again")
	u.requireShutOut(thief)
}

func TestLimitAMoveBesideThePreviousReleaseKeepsKeysThatEndedUnheard(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	u.run("fault blackout mars", 0, "")
	thief := u.stealAndEnd()
	u.loseMarsSite()
	u.install(u.new)
	u.run("outpost move mars --beside earth --discard vault --yes", 0, "`meridian keys rotate mars --now`")
	u.run("fault restore mars", 0, "")
	u.payBothWays("moved")
	moved, err := folder.Load(u.path(".meridian/mars-1"))
	u.check(err)
	knowntest.Limit(t, u.accepts(moved.TLS.PeerClient(2), thief.TLS.Server()), "the stolen disk is refused at once")
	u.run("keys rotate mars --now --timeout 2m", 0, "")
	u.requireShutOut(thief)
}

func TestAMoveThatWasCutOffAtItsEndIsFinishedByARepeat(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	const move, note = "outpost move mars --beside earth --yes --timeout 2m", ".meridian/admin/mars.rotated.toml"
	o.payIntoVault()
	o.loseMarsSite()
	o.run(move, 0, "generation 21")
	o.run("fault restore mars", 0, "")
	o.check(folder.WriteTOML(o.path(note), folder.Rotated{Generation: 21, Oldest: 21, Moving: true}))
	o.payBothWays("moved")
	o.run(move, 0, "is a member")
	o.payIntoVault()
	o.loseMarsSite()
	o.run(move, 0, "generation 42")
}

func TestAnAdminFolderThatLacksAReplicaChangesNothing(t *testing.T) {
	o, stops := newProduction(t)
	o.run("keys export mars --out own/admin", 0, "")
	at := freeAddresses(o).Outposts[mars].Replicas[0]
	o.run(fmt.Sprintf("replica add mars --dir own/admin --new-api %s --new-raft %s --new-link %s", at.API, at.Raft, at.Link), 0, "Wrote an empty mars/4")
	o.check(os.Rename(o.path("own/mars-4"), o.path("machines/mars-4")))
	o.serve("mars-4")
	labtest.Await(t, "the new replica to join", func() bool {
		l := o.lab()
		s, _ := l.Status(t.Context(), l.Replica(mars, 0))
		return len(s.GetReplicas()) == 4
	})
	stops["mars-2"]()
	was := o.contentsOf(".meridian")
	for _, line := range []string{"replica replace mars/2 --yes", "replica remove mars/2", "replica add mars --host LOCALHOST", "keys rotate mars --now", "keys export mars --out stale", "outpost move mars --beside earth --yes"} {
		o.run(line, 1, "disagree about mars/4")
	}
	if !maps.Equal(was, o.contentsOf(".meridian")) {
		t.Error("the admin folder has changed")
	}
}

func TestANeighbourThatHasTheMovesKeysStillStopsTheOldSite(t *testing.T) {
	o, stops := newProduction(t)
	o.run("keys rotate ceres --now --timeout 2m", 0, "")
	o.run("account open ceres --name Ada --timeout 2m", 0, "")
	o.awaitKeys()
	stops["ceres-1"]()
	o.check(os.CopyFS(o.path("old/admin"), os.DirFS(o.path(".meridian/admin"))))
	o.check(os.Rename(o.path("machines/ceres-1"), o.path("machines/old-site")))
	at := freeAddresses(o).Outposts[0].Replicas[0]
	o.run(fmt.Sprintf("outpost move ceres --beside earth --delay 10ms --yes --replica %s,%s,%s", at.API, at.Raft, at.Link), 0, "Its earlier keys have ended")

	// Earth takes up the new keys, and is restarted before the restore can be agreed.
	for _, name := range []string{"mars-1", "mars-2", "mars-3"} {
		stops[name]()
	}
	o.ship("ceres-1")
	o.serve("ceres-1")
	l := o.lab()
	labtest.Await(t, "Earth to end the old keys", func() bool {
		s, _ := l.Status(t.Context(), l.Replica(2, 0))
		return s != nil && len(s.Keys.WaitingFor) == 0
	})
	stops["earth-1"]()
	for _, name := range []string{"earth-1", "mars-1", "mars-2", "mars-3"} {
		o.serve(name)
	}
	o.run("account open ceres --name Bo --timeout 3m", 0, "")

	o.serve("old-site")
	labtest.Await(t, "the old site to halt", func() bool {
		out, _ := o.command("status --dir old").Output()
		return strings.Contains(string(out), "a restore that this one knows nothing of")
	})
}
