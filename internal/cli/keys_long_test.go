//go:build long

package cli_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// awaitKeys waits until no outpost waits for another to end its old keys.
func (o *operator) awaitKeys() {
	o.t.Helper()
	labtest.Await(o.t, "the old keys to end", func() bool {
		var status struct {
			Outposts []struct {
				Keys *struct {
					WaitingFor []string `json:"waiting_for"`
				}
			}
		}
		o.check(json.Unmarshal(o.run("status --json --timeout 30s", 0, ""), &status))
		for _, outpost := range status.Outposts {
			if outpost.Keys == nil || len(outpost.Keys.WaitingFor) > 0 {
				return false
			}
		}
		return true
	})
}

// oldDisk reads a replica's keys as they are now. The result signs a token with them, whose claims begin as those in a file.
func (o *operator) oldDisk(dir string) (forge func(like string, change func(*token.Claims))) {
	r, err := folder.Load(o.path(dir))
	o.check(err)
	return func(like string, change func(*token.Claims)) {
		text, err := folder.ReadToken(o.path(like))
		o.check(err)
		claims, err := token.Peek(r.Network, text)
		o.check(err)
		change(claims)
		text, _, err = token.NewAuthority(r.Network, r.Home, r.Keys).Issue(*claims)
		o.check(err)
		o.write("forged.token", text)
	}
}

// requireNoSecretsIn looks in a file or a folder for the keys that a replica of Mars holds.
func (o *operator) requireNoSecretsIn(name string) {
	r, err := folder.Load(o.path(".meridian/mars-1"))
	o.check(err)
	text, err := os.ReadFile(filepath.Join(r.Dir, "secrets.toml"))
	o.check(err)
	secrets := regexp.MustCompile(`\b[0-9a-f]{64}\b`).FindAll(text, -1)
	o.check(filepath.WalkDir(o.path(name), func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a vault deletes objects meanwhile
		for _, secret := range secrets {
			if raw, _ := hex.AppendDecode(nil, secret); bytes.Contains(content, secret) || bytes.Contains(content, raw) {
				o.t.Errorf("%s holds a secret", path)
			}
		}
		return nil
	}))
	if _, err := os.Stat(o.path(name)); err != nil || len(secrets) == 0 {
		o.t.Errorf("looked for %d secrets: %v", len(secrets), err)
	}
}

const readWith, endedByRotation = "balance mars:1 --token-file ", "ended by a change of this outpost's keys"

func TestRunbookChangeKeys(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.run("token issue --account mars:1 --out before.token", 0, "")
	o.copyFile(".meridian/admin/mars.token", "admin.token")
	forge := o.oldDisk(".meridian/mars-2")
	o.run("keys export mars --out mars-admin", 0, "Wrote the admin folder of mars")
	o.run("keys export mars --out mars-admin", 1, "exists already")
	o.run("keys rotate earth --dir mars-admin", 1, "has no keys for earth")
	o.run("keys rotate pluto", 2, "pluto")
	o.run("fault blackout mars", 0, "")
	stop := o.keepPaying()
	o.run("keys rotate mars --dir mars-admin --key first", 0, "generation 1")
	o.run("keys rotate mars --dir mars-admin --key first --json", 0, `"generation":1,"oldest_tokens":0,"waiting_for":["earth"],"missed":[],"replayed":true`)
	o.run("token issue --account mars:1 --out after.token --dir mars-admin", 0, "")
	o.run("fault stop mars/3", 0, "")
	o.run("keys rotate mars", 0, "generation 2")
	o.run("fault restart mars/3", 0, "")
	o.run("keys rotate earth", 0, "generation 1")
	o.run("certs renew --dir mars-admin", 0, "mars/3")
	o.awaitOutput("status --dir mars-admin", 0, "mars is changing to generation 2 of its keys, and waits for earth.")
	for _, name := range []string{"before.token", "after.token", "admin.token"} {
		o.run(readWith+name, 0, "Greenhouse")
	}
	for _, f := range []struct {
		like   string
		change func(*token.Claims)
	}{
		{"before.token", func(c *token.Claims) { c.Role, c.Account = token.Operator, entry.Account(0) }},
		{"before.token", func(c *token.Claims) { c.Expires = c.Expires.Add(time.Hour) }},
		{"before.token", func(c *token.Claims) { c.ID = 0 }},
		{"before.token", func(c *token.Claims) { c.Direct = true }},
		{"after.token", func(*token.Claims) {}},
		{"admin.token", func(*token.Claims) {}},
	} {
		forge(f.like, f.change)
		o.run(readWith+"forged.token", 1, endedByRotation)
	}
	o.run("fault restore mars", 0, "")
	o.run("pay mars:1 earth:1 2.00 --wait final --dir mars-admin", 0, "It is final")
	o.awaitKeys()
	for _, r := range o.lab().Replicas() {
		if s, err := o.lab().Status(t.Context(), r); err != nil || s.Keys.RefusedDatagrams > 0 {
			t.Errorf("%s: %v, %v", r.Name, s.GetKeys(), err)
		}
	}

	// A restore from before the keys were ended brings none of them back.
	o.backUpMars("monday")
	o.run("fault blackout mars", 0, "")
	o.run("keys rotate mars --now", 0, "tokens have ended")
	o.run("keys rotate earth --now", 0, "tokens have ended")
	if list := o.run("token list --at earth --json", 0, ""); bytes.Count(list, []byte(`"revoked":false`)) != 1 {
		t.Errorf("only the admin folder's new token is good, and the list is %s", list)
	}
	o.run("fault restore mars", 0, "")
	entries := openings + 1 + stop()
	o.awaitHealth(entries)
	for _, name := range []string{".meridian/mars-vault", "monday", ".meridian/mars-1/data", ".meridian/mars-1/log"} {
		o.requireNoSecretsIn(name)
	}
	o.destroyMars()
	o.run("backup restore monday --keep-tokens --replica mars/1 --yes", 0, "Restored mars/1")
	o.bringMarsBack()
	for _, name := range []string{"before.token", "after.token", "admin.token"} {
		o.run(readWith+name, 1, endedByRotation)
	}
	o.awaitCalm(entries)
	o.run("pay mars:1 earth:1 1.00 --token-file .meridian/admin/mars.token", 0, "")
	o.awaitHealth(entries + 1)
	o.awaitKeys()
}

func TestATokenIsListedAsGoodOnlyWhileItWorks(t *testing.T) {
	o := newRunbook(t)
	requireListed := func(file string, good bool) {
		t.Helper()
		text, err := os.ReadFile(o.path(file))
		o.check(err)
		claims, err := token.Peek(o.lab().Network, string(text))
		o.check(err)
		list := o.run("token list --at mars --json", 0, "")
		if regexp.MustCompile(claims.ID.String()+`[^}]*"revoked":false`).Match(list) != good {
			t.Errorf("%s is %v, and the list is %s", file, claims.ID, list)
		}
		o.run(readWith+file, map[bool]int{false: 1}[good], "")
	}
	o.run("keys export mars --out other", 0, "")
	o.copyFile(adminToken, "first.token")
	o.run("keys rotate mars --dir other", 0, "")
	o.copyFile("other/mars.token", "other.token")
	o.run("token issue --account mars:1 --token-file other.token", 0, "")
	o.run("keys rotate mars", 0, "")
	requireListed("other.token", true)
	o.run("keys rotate mars --now --dir other", 0, "")
	for _, file := range []string{"other.token", "first.token", adminToken} {
		requireListed(file, false)
	}

	o.run("keys rotate mars", 0, "")
	o.run("token issue --account mars:1 --token-file other/mars.token", 0, "")
	o.backUpMars("monday")
	o.restoreMars("monday --keep-tokens")
	o.awaitHealth(openings)
	o.copyFile(adminToken, "restore.token")
	requireListed("other/mars.token", false)
	requireListed("restore.token", true)
	o.run("keys rotate mars --now", 0, "")
	requireListed("restore.token", false)
}

func TestProductionStolenDisk(t *testing.T) {
	o, stops := newProduction(t)
	o.run("token issue --account mars:1 --out before.token", 0, "")
	stop := o.keepPaying()
	stops["mars-2"]()
	o.run("keys rotate mars", 3, "no key has changed")
	o.run("keys rotate mars --now", 0, "mars/2 did not answer, and is shut out")
	o.run(readWith+"before.token", 1, endedByRotation)

	// The old disk runs again, and the others don't let it in.
	stops["mars-2"] = o.serve("mars-2")
	l := o.lab()
	labtest.Await(t, "the old disk to hear of the rotation from Earth", func() bool {
		s, _ := l.Status(t.Context(), l.Replica(mars, 1))
		if s.GetHasMajority() {
			t.Fatal("the old disk has rejoined")
		}
		return s.GetKeys().GetGeneration() == 1 && s.Keys.RefusedDatagrams > 0
	})
	o.run("keys rotate mars", 0, "generation 2") // it was only down, after all
	o.awaitVoters()

	stops["mars-2"]()
	o.run("keys rotate mars --now", 0, "generation 3")
	o.run("replica replace mars/2", 0, "")
	o.ship("mars-2")
	o.serve("mars-2")
	o.awaitHealth(openings + stop())
}

func TestUpgradedFoldersChangeKeys(t *testing.T) {
	u := newUpgrade(t, labtest.FourthRelease(t))
	was := u.leaveMarks()
	u.run("keys rotate mars", 1, "upgrade every replica of mars first")
	u.upgradeStopped()
	u.awaitVoters()
	u.run("keys export mars --out mars-admin", 0, "to every client of mars")
	u.run("keys rotate mars --dir mars-admin", 0, "generation 1")
	u.run("balance mars:1", 1, endedByRotation) // the network's admin folder has missed that rotation
	u.run("keys rotate mars", 0, "generation 2")
	u.pay("mars:1 earth:1 1.00 --key there")
	u.pay("earth:1 mars:1 1.00 --key back")
	u.awaitHealth(u.entries)
	u.awaitKeys()
	u.requireMarks(was)
	u.run("keys rotate mars --now", 0, "generation 3")
	u.pay("mars:1 earth:1 1.00 --key again")
	u.awaitHealth(u.entries)
}

func TestKeysEndAtOnceBesideThePreviousRelease(t *testing.T) {
	u := newUpgrade(t, labtest.PreviousRelease(t))
	u.upgradeAll("mars")
	for _, outpost := range []string{"mars", "earth"} {
		u.run("keys rotate --now "+outpost, 0, "generation 1")
		u.pay("mars:1 earth:1 1.00 --key there-" + outpost)
		u.pay("earth:1 mars:1 1.00 --key back-" + outpost)
		u.awaitHealth(u.entries)
	}
}

func TestAReplicaThatIsShutOutHearsOfTheRotationHoweverLateItStarts(t *testing.T) {
	o, stops := newProduction(t)
	stops["mars-2"]()
	o.run("keys rotate mars --now", 0, "mars/2 did not answer, and is shut out")
	// After these, Earth is in touch again, and aims at Mars's leader alone.
	o.run("pay earth:1 mars:1 1.00 --wait final --timeout 2m", 0, "")
	o.run("pay earth:1 mars:1 2.00 --wait final --timeout 2m", 0, "")
	o.serve("mars-2")
	l := o.lab()
	labtest.Await(t, "the old disk to hear of the rotation from Earth", func() bool {
		s, _ := l.Status(t.Context(), l.Replica(mars, 1))
		return s.GetKeys().GetGeneration() == 1
	})
}
