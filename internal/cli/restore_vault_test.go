package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/lab/labtest"
)

// destroyMars ends every machine of Mars, with its disk. Its vault is left.
func (o *operator) destroyMars() {
	o.run("fault kill mars", 0, "")
	o.run("fault wipe mars", 0, "")
}

// Mars hears Earth and is not heard, so it makes entries final that only its vault has.
func TestAnOutpostThatIsDestroyedInTheDarkComesBackWholeFromItsVault(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("account open mars:2 --name Bakery --timeout 2m", 0, "")
	o.run("token issue --account mars:1 --out kept.token", 0, "")
	o.run("token issue --account mars:1 --out revoked.token", 0, "")
	o.run("fault blackout mars>earth", 0, "")
	const rent, refused = "pay mars:1 mars:2 4.50 --memo Rent --json --timeout 2m --key ", "pay mars:2 mars:1 900 --json --key refused"
	var paid, again struct{ ID string }
	o.check(json.Unmarshal(o.run(rent+"march --wait final", 0, ""), &paid))
	o.run(refused, 1, "insufficient_funds")
	o.run("account deposit mars:2 1000", 0, "")
	final := o.status("")[1].FinalPosition
	o.run("account freeze mars:2", 0, "")
	o.run("token revoke revoked.token", 0, "") // which waits for the vault
	o.destroyMars()

	o.run("backup restore --from-vault --keep-tokens --replica mars/1 --yes", 0, "Restored mars/1 from vault")
	o.bringMarsBack()
	o.check(json.Unmarshal(o.run(rent+"march", 0, `"replayed":true`), &again))
	if now := o.status("")[1].FinalPosition; again != paid || now < final {
		t.Errorf("%s is now %s, and the final position went from %d to %d", paid.ID, again.ID, final, now)
	}
	o.run(refused, 1, `"reason":"insufficient_funds","replayed":true`)
	o.run("pay mars:2 mars:1 1", 1, "frozen")
	o.run("balance mars:1 --token-file revoked.token", 1, "revoked")
	o.run(rent+"april --token-file kept.token", 0, `"replayed":false`)
}

func TestARestoreNeedsItsVaultUnlessThatIsDiscarded(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m", 0, "")
	o.awaitBackup("monday", "mars/1")
	o.run("account freeze mars:1", 0, "")
	o.destroyMars()
	const restore, vault = "backup restore monday --replica mars/1 --yes", ".meridian/mars-vault"
	o.check(os.Rename(o.path(vault), o.path("unmounted")))
	o.run(restore, 1, "add --discard vault")
	o.check(os.Rename(o.path(".meridian/earth-vault"), o.path(vault)))
	o.run(restore, 1, "the wrong vault")
	o.check(os.Rename(o.path(vault), o.path(".meridian/earth-vault")))
	// A vault's folder can be named like any other copy.
	o.run("backup restore monday unmounted --discard vault --replica mars/1 --yes", 0, "Restored mars/1 from unmounted")
}

// serveFromOldDisks moves the vault of a stopped Mars to the folder away, puts the saved disks back, and vouches for them.
func (o *operator) serveFromOldDisks() {
	o.check(os.Rename(o.path(".meridian/mars-vault"), o.path("away")))
	o.run("fault restore-old mars", 0, "")
	o.run("fault reboot mars", 0, "")
	labtest.Await(o.t, "the vouch", func() bool { return o.command("replica vouch mars/1 --discard vault --yes").Run() == nil })
}

func TestOldDisksListNoTokensWhileTheyWaitForTheirVault(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("account freeze mars:1 --timeout 2m", 0, "") // which waits for the vault
	o.run("fault kill mars", 0, "")
	o.check(os.Rename(o.path(".meridian/mars-vault"), o.path("away")))
	o.run("fault restart mars", 0, "")
	labtest.Await(t, "Mars to say what it waits for", func() bool {
		out, err := o.command("token list --at mars --timeout 3s").CombinedOutput()
		if err == nil {
			t.Fatalf("it lists %s", out)
		}
		return strings.Contains(string(out), "waits for its vault")
	})
}

// newFork puts Mars's disk back while its vault is away, so that both sides acknowledge a payment under one id.
// Earth has the first as final if heard is set.
func newFork(t *testing.T, heard bool) *operator {
	o := newFundedMars(t)
	o.run("account open mars:2 --name Bakery --timeout 2m", 0, "")
	o.run("fault save mars", 0, "")
	if !heard {
		o.run("fault blackout mars", 0, "")
	}
	o.run(payFirst, 0, `"id":"mars-3"`)
	o.run("account freeze mars:2", 0, "") // which waits for the vault
	if heard {
		labtest.Await(t, "earth to make it final", func() bool { return o.status("")[0].FinalPosition == 5 })
		o.run("fault blackout mars", 0, "")
	}
	network, err := lab.Attach(o.path(".meridian"))
	o.check(err)
	labtest.Await(t, "earth's last report to arrive, since it would halt the old disk", func() bool {
		links, err := network.Links(t.Context())
		return err == nil && !slices.ContainsFunc(links, func(l emulator.LinkState) bool { return l.InFlightBytes > 0 })
	})
	o.run("fault kill mars", 0, "")
	o.serveFromOldDisks()
	o.run(paySecond, 0, `"id":"mars-3"`)
	o.run("fault stop mars", 0, "")
	o.check(os.Rename(o.path("away"), o.path(".meridian/mars-vault")))
	o.run("backup restore --from-vault --replica mars/1 --yes", 1, "the two sides of a fork")
	return o
}

const (
	payFirst  = "pay mars:1 earth:1 4.50 --key first --json --timeout 2m"
	paySecond = "pay mars:1 earth:1 0.07 --memo =1+1 --key 0190c5a1-7b2e-7c3d-8e4f-5a6b7c8d9e0f --json --timeout 2m"
)

// payAgain pays the sheet of what only an old copy has, which must be one payment.
func (o *operator) payAgain(old string) {
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")
	o.run("backup compare "+old+" --replica mars/1 --sheet missing.csv", 0, "missing.csv has 1 of them")
	o.run("pay --file missing.csv --run missing --json", 0, `"new":1,`)
	o.run("pay --file missing.csv --run once-more --json", 0, `"new":0,`)
	o.run(payFirst, 0, `"replayed":true`)
	o.run(paySecond, 0, `"replayed":true`)
	o.run("balance mars:1 --json", 0, `"available_minor":"99543"`)
}

func TestTheSideOfAForkThatIsGivenUpIsPaidAgainUnderItsKeys(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	t.Run("the disk's", func(t *testing.T) {
		o := newFork(t, true)
		var report struct {
			OldData string `json:"old_data"`
		}
		o.check(json.Unmarshal(o.run("backup restore --from-vault --discard data --replica mars/1 --yes --json", 0, ""), &report))
		o.payAgain(report.OldData)
	})
	t.Run("the vault's", func(t *testing.T) {
		o := newFork(t, false)
		o.run("backup restore --from-vault --discard vault --replica mars/1 --yes", 0, "")
		o.payAgain("vault")
	})
}

// A large outpost serves for minutes after a restore before its vault has a snapshot of the new lineage.
func TestASecondLossBeforeTheFirstSnapshotLosesNothing(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	snapshots := func() []string {
		names, err := filepath.Glob(o.path(".meridian/mars-vault/*/snapshots/*"))
		o.check(err)
		return names
	}
	var first []string
	pay := func(round int) string {
		return fmt.Sprint("pay mars:1 mars:2 1 --timeout 2m --json --key round-", round)
	}
	o.run("account open mars:2 --name Bakery --timeout 2m", 0, "")
	for round := range 3 {
		o.run(pay(round), 0, `"replayed":false`)
		o.run("account freeze mars:2 --json", 0, `"vault":"stored"`)
		o.destroyMars()
		if round == 0 {
			first = snapshots()
		}
		for _, name := range snapshots() {
			if !slices.Contains(first, name) {
				o.check(os.Remove(name))
			}
		}
		o.run("backup restore --from-vault --replica mars/1 --yes", 0, "")
		o.bringMarsBack()
		o.run("balance mars:2 --timeout 2m --json", 0, `"frozen":true`)
		o.run("account unfreeze mars:2", 0, "")
	}
	for round := range 3 {
		o.run(pay(round), 0, `"replayed":true`)
	}
	o.run("verify --timeout 2m", 0, "")
}

func TestARestoreThatIsRunAgainKeepsTheTokensOrRefuses(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("token issue --account mars:1 --out kept.token --timeout 2m", 0, "")
	o.run("account freeze mars:1", 0, "") // which waits for the vault
	o.destroyMars()
	const restore = "backup restore --from-vault --replica mars/1 --yes"
	o.run(restore, 0, "Every token of mars is ended")
	o.run(restore+" --keep-tokens", 1, "has ended every token")
	o.run(restore+" --keep-tokens --discard data", 0, "from vault")
	o.bringMarsBack()
	o.run("balance mars:1 --token-file kept.token --timeout 2m", 0, "1000.00")
}

func TestTheManualsRestoreRevivesNoRevokedToken(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	manual, err := os.ReadFile("../../docs/restore.md")
	o.check(err)
	command := regexp.MustCompile(`meridian (backup restore .*) --dir`).FindSubmatch(manual)[1]
	o.run("token issue --account mars:1 --out leaked.token --timeout 2m", 0, "")
	o.run("account freeze mars:1 --timeout 2m", 0, "") // which waits for the vault
	o.run("fault blackout mars", 0, "")
	o.run("fault hang-vault mars", 0, "")
	o.run("token revoke leaked.token", 3, "in force")
	o.destroyMars()
	o.run("fault mend-vault mars", 0, "")
	o.run(string(command)+" --replica mars/1 --yes", 0, "")
	o.bringMarsBack()
	o.run("balance mars:1 --timeout 2m", 0, "")
	o.run("balance mars:1 --token-file leaked.token", 1, "token_revoked")
}

func TestARestoreThatIsRunAgainForTheOtherSideOfAForkDoesNotKeepTheFirst(t *testing.T) {
	longtest.Slow(t)
	o := newFork(t, false)
	const restore = "backup restore --from-vault --replica mars/1 --yes --json --discard "
	var first struct {
		OldData string `json:"old_data"`
	}
	o.check(json.Unmarshal(o.run(restore+"vault", 0, ""), &first))
	o.run(restore+first.OldData, 1, "the two sides of a fork")
	o.run(restore+first.OldData+" --discard data", 0, `"backup":"vault"`)
}

func TestDataThatWasSetAsideIsStillNamedAfterARestoreHasMovedIt(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m", 0, "")
	o.run("fault kill mars", 0, "")
	data := o.path(".meridian/mars-1/data")
	o.check(errors.Join(os.CopyFS(o.path("copy"), os.DirFS(data)), os.Rename(o.path("copy"), filepath.Join(data, "set-aside"))))
	var restored struct {
		OldData   string   `json:"old_data"`
		ToCompare []string `json:"to_compare"`
	}
	o.check(json.Unmarshal(o.run("backup restore --from-peers --replica mars/1 --yes --json", 0, ""), &restored))
	moved := filepath.Join(restored.OldData, "set-aside")
	if !slices.Equal(restored.ToCompare, []string{moved}) {
		t.Errorf("the restore says to compare %q, and not %s", restored.ToCompare, moved)
	}
	o.bringMarsBack()
	o.awaitOutput("backup compare --replica mars/1 "+restored.OldData, 0, "To compare that, name "+moved)
}

func TestARestoreReadsTheDataThatItsReplicaHasSetAside(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m", 0, "")
	o.run("fault kill mars", 0, "")
	data := o.path(".meridian/mars-1/data")
	o.check(errors.Join(os.Rename(data, o.path("kept")), os.Mkdir(data, 0o700), os.Rename(o.path("kept"), filepath.Join(data, "set-aside"))))
	o.run("backup restore --from-peers --discard vault --replica mars/1 --yes", 0, "set-aside, as of")
}

func TestTheFlagsThatARestoreAdvisesAreEnoughToGoOn(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("account freeze mars:1 --timeout 2m", 0, "") // which waits for the vault
	o.awaitBackup("monday", "mars/1")
	o.run("account freeze mars:1 --timeout 2m", 0, "")
	o.destroyMars()
	const restore = "backup restore --from-vault --replica mars/1 --yes "
	o.run(restore+"tuesday", 1, "add --discard tuesday\n")
	o.run(restore+"tuesday --discard vault", 1, "add --discard tuesday --from-peers\n")
	snapshots, err := filepath.Glob(o.path(".meridian/mars-vault/*/snapshots/*"))
	o.check(err)
	for _, name := range snapshots {
		o.check(os.WriteFile(name, []byte("damaged"), 0o600))
	}
	o.run(restore+"monday", 1, "add --discard vault-gap\n")
	o.run(restore+"--from-peers", 1, "add --discard vault-gap\n")
	o.run(restore, 1, "add --discard vault-gap --from-peers\n")
	o.run(restore+"--discard vault-gap --from-peers", 0, "from the network's opening balances")
}
