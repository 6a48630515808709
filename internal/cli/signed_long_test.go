//go:build long

package cli_test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// signedPayment pays, and saves the receipt that an outpost signs in a file of the key's name.
func (o *operator) signedPayment(key, accounts, at, state string) (id string) {
	o.t.Helper()
	var answer struct{ ID string }
	o.check(json.Unmarshal(o.run("pay "+accounts+" 1.00 --json --timeout 2m --key "+key+" --memo "+key, 0, ""), &answer))
	o.run("receipt get "+answer.ID+" --timeout 2m --at "+at+" --wait "+state+" --out "+key, 0, at+" signed")
	return answer.ID
}

// awaitReceiptKeys waits until one outpost alone gives keys that pass a test, and leaves them in keys.json.
func (o *operator) awaitReceiptKeys(at string, want func(*receipt.Keys) bool) {
	o.t.Helper()
	labtest.Await(o.t, "the keys at "+at, func() bool {
		_ = os.Remove(o.path("keys.json")) // the first time there is none
		_ = o.command("receipt keys --out keys.json --at " + at).Run()
		text, _ := os.ReadFile(o.path("keys.json"))
		keys, err := receipt.ParseKeys(text)
		return err == nil && want(keys)
	})
}

// listing takes the ids of all the keys. One that has a limit ends in "<".
func listing(anyOf ...string) func(*receipt.Keys) bool {
	return func(keys *receipt.Keys) bool {
		var ids []string
		for _, k := range keys.Keys {
			if ids = append(ids, k.ID); k.Until != nil {
				ids[len(ids)-1] += "<"
			}
		}
		return slices.Contains(anyOf, strings.Join(ids, " "))
	}
}

func (o *operator) requireVerified(files ...string) {
	o.t.Helper()
	for _, name := range files {
		o.run("receipt verify "+name+" --keys keys.json --dir nowhere", 0, "Verified")
	}
}

// resign changes a receipt, signs it with the newest key in a replica's folder, and writes it to the file "false".
func (o *operator) resign(from string, disk *folder.Replica, change func(*receipt.Receipt)) {
	text, err := os.ReadFile(o.path(from))
	o.check(err)
	r, err := receipt.Peek(string(text))
	o.check(err)
	change(r)
	jws, err := r.Sign(uint32(disk.Keys.View().InUse), disk.Keys.View().Signer(disk.Keys.View().InUse))
	o.check(err)
	o.write("false", jws)
}

// Ceres has no link "false" Mars, so it hears of Mars's keys only through Earth.
func TestReceiptsAcrossAFailoverAndChangesOfKeys(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	first := o.signedPayment("first", "mars:1 earth:1", "mars", "final")
	o.awaitReceiptKeys("ceres", listing("ceres/0 earth/0 mars/0"))
	o.run("receipt keys --out kept.json", 0, "")
	oldDisk, err := folder.Load(o.path(".meridian/mars-1"))
	o.check(err)
	o.resign("first", oldDisk, func(r *receipt.Receipt) { r.AmountMinor++ })
	o.run("verify --receipts false", 1, "its amount is")
	o.resign("first", oldDisk, func(r *receipt.Receipt) { r.Hash = strings.Repeat("0", 64) })
	o.run("verify --receipts false", 1, "a signed receipt")

	o.run("fault kill mars/leader", 0, "")
	o.signedPayment("failover", "mars:1 earth:1", "mars", "accepted")
	o.requireVerified("first", "failover")
	o.run("fault restart mars", 0, "")

	o.run("fault blackout mars", 0, "")
	o.awaitOutput("keys rotate mars --key one --timeout 2m", 0, "generation 1")
	rotated := o.signedPayment("rotated", "mars:1 earth:1", "mars", "accepted")
	o.run("receipt verify rotated --keys keys.json", 1, "get them again")
	o.run("fault restore mars", 0, "")
	o.awaitReceiptKeys("ceres", listing("ceres/0 earth/0 mars/0< mars/1"))
	o.requireVerified("first", "failover", "rotated")
	o.signedPayment("later", "mars:1 earth:1", "mars", "accepted")
	o.resign("later", oldDisk, func(*receipt.Receipt) {})
	o.run("receipt verify false --keys keys.json", 1, "had been replaced")

	o.run("keys rotate mars --now --timeout 2m", 0, "generation 2")
	o.run("receipt keys --out kept.json --at mars", 0, "keys ceres/0, earth/0, mars/2.")
	o.awaitReceiptKeys("ceres", listing("ceres/0 earth/0 mars/2"))
	for name, id := range map[string]string{"first": first, "rotated": rotated} {
		o.run("receipt verify "+name+" --keys keys.json", 1, "has been ended")
		o.run("receipt get "+id+" --wait final --timeout 2m --out "+name, 0, "")
		o.requireVerified(name)
	}
}

func TestARestoreKeepsWhatWasSignedUnlessItsVaultIsLostToo(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.signedPayment("kept", "mars:1 earth:1", "mars", "final")
	o.run("keys rotate mars --timeout 2m", 0, "generation 1")
	o.run("fault blackout mars", 0, "")
	o.signedPayment("vaulted", "mars:1 earth:1", "mars", "accepted")
	o.restoreMars("--from-vault")
	o.signedPayment("restored", "mars:1 earth:1", "mars", "final")

	o.run("fault blackout mars", 0, "")
	dropped := o.signedPayment("dropped", "mars:1 earth:1", "mars", "accepted")
	o.restoreMars("--from-peers --discard vault")
	o.signedPayment("reused", "mars:1 ceres:1", "mars", "final")
	for _, at := range []string{"ceres", "mars"} {
		o.awaitReceiptKeys(at, func(k *receipt.Keys) bool {
			return len(k.Restores) == 2 && listing("ceres/0 earth/0 mars/0< mars/1")(k)
		})
		o.requireVerified("kept", "vaulted", "restored", "reused")
		o.run("receipt verify dropped --keys keys.json", 1, "has dropped it")
	}
	o.run("receipt get "+dropped, 1, "was lost")
}

func TestReceiptsAcrossAJoinAMoveAndARetirement(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.signedPayment("founder", "mars:1 ceres:1", "ceres", "final")
	o.run("keys rotate ceres --timeout 2m", 0, "generation 1")
	o.signedPayment("leaver", "mars:1 ceres:1", "ceres", "final")
	leaversDisk, err := folder.Load(o.path(".meridian/ceres-1"))
	o.check(err)
	o.run("outpost retire ceres --forward-to earth:1 --yes --wait --timeout 5m", 0, "ceres has retired")
	o.run("outpost add vesta --link earth --delay 1s --rate 2Mbit/s --replicas 1 --wait --timeout 5m", 0, "vesta is a member")
	o.run("account open vesta --name Ada --balance 50.00", 0, "vesta:1")
	o.signedPayment("newcomer", "vesta:1 mars:1", "vesta", "final")
	o.signedPayment("unmoved", "mars:1 earth:1", "mars", "final")
	o.awaitReceiptKeys("vesta", listing("ceres/0< ceres/1 earth/0 mars/0 vesta/1"))
	o.requireVerified("founder", "leaver", "newcomer", "unmoved")
	o.resign("unmoved", leaversDisk, func(r *receipt.Receipt) { r.Outpost = "ceres" })
	o.run("receipt verify false --keys keys.json", 1, "had retired")

	o.loseMarsSite()
	o.run("outpost move mars --beside earth --yes --keep-tokens", 0, "Restored mars")
	o.signedPayment("moved", "mars:1 earth:1", "mars", "final")
	o.awaitReceiptKeys("vesta", listing("ceres/0< ceres/1 earth/0 mars/0< mars/21 vesta/1"))
	o.requireVerified("founder", "leaver", "newcomer", "unmoved", "moved")
	o.run("verify --checkpoint leaver --receipts moved", 0, "")
}

func TestAMoveEndsTheOldSitesReceipts(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.run("receipt keys --out kept.json", 0, "")
	id := o.signedPayment("unmoved", "mars:1 earth:1", "mars", "final")
	o.loseMarsSite()
	o.run("outpost move mars --beside earth --yes", 0, "Restored mars")
	o.awaitReceiptKeys("ceres", listing("ceres/0 earth/0 mars/21"))
	o.run("receipt keys --out kept.json --at ceres", 0, "keys ceres/0, earth/0, mars/21.")
	o.run("receipt verify unmoved --keys kept.json", 1, "has been ended")
	o.run("receipt get "+id+" --at mars --wait final --timeout 2m --out unmoved", 0, "")
	o.requireVerified("unmoved")
}

func TestANetworkOfThePreviousReleaseSignsOnceItIsUpgradedAndRotated(t *testing.T) {
	u := newUpgrade(t, labtest.SixthRelease(t))
	var old struct{ ID string }
	u.check(json.Unmarshal(u.runInstalled("pay mars:1 ceres:1 1.00 --json --wait final"), &old))
	u.runInstalled("keys rotate mars --timeout 2m")
	u.upgradeAll("mars")
	u.awaitOutput("receipt get "+old.ID+" --at mars", 1, "must run `meridian keys rotate` once")
	u.awaitOutput("keys rotate mars --key upgrade --timeout 2m", 0, "generation 2")
	u.signedPayment("mixed", "mars:1 earth:1", "mars", "final")
	// A rotation's first delivery certifies the generation in use too, and the leader may list that before the second comes.
	u.awaitReceiptKeys("mars", listing("mars/2", "mars/1< mars/2"))
	u.requireVerified("mixed")
	u.upgradeAll("earth", "ceres")
	u.awaitOutput("keys rotate ceres --key upgrade --timeout 2m", 0, "generation 1")
	u.run("receipt get "+old.ID+" --at ceres --wait final --timeout 2m --out old", 0, "")
	u.awaitReceiptKeys("ceres", listing("ceres/1 mars/2", "ceres/1 mars/1< mars/2"))
	u.requireVerified("mixed", "old")
}
