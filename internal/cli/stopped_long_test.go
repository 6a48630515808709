//go:build long

package cli_test

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// stoppedNetwork is the folders and a backup that a release left, after liveThrough. Its archive is never written again.
type stoppedNetwork struct {
	name, commit string
	format       int
	// restoreReached is the step at which Mars's restore was stopped, if it is unfinished. announced says that Earth had heard of that step.
	restoreReached string
	announced      bool
}

var stoppedNetworks = []stoppedNetwork{
	{name: "v1", commit: "858b617", format: 1},
	{name: "v1-gathering", commit: "858b617", format: 1, restoreReached: "step 1 of 2"},
	{name: "v1-gathering-announced", commit: "858b617", format: 1, restoreReached: "step 1 of 2", announced: true},
	{name: "v1-sealed", commit: "858b617", format: 1, restoreReached: "step 2 of 2"},
	{name: "v1-sealed-announced", commit: "858b617", format: 1, restoreReached: "step 2 of 2", announced: true},
	{name: "v2", commit: "3bbeb9b", format: 2},
	{name: "v3", commit: "3c9c54b", format: 3},
	{name: "v4", commit: "6cd1a65", format: 4},
	{name: "v5", commit: "e175e0c4", format: 5},
	{name: "v6", commit: "97f4dd51", format: 6},
	{name: "v7", commit: "7a9394bf", format: 7},
}

func (n stoppedNetwork) archive() string {
	return filepath.Join("testdata", "stopped", n.name+".tar.gz")
}

// stoppedFacts is what the release answered. It is kept in factsFile.
type stoppedFacts struct {
	Marks   marks
	Batch   string
	Entries int
}

const (
	factsFile = "facts.json"
	lunch     = "mars:1 earth:1 4.00 --memo Lunch --key "
)

// unpack puts a stopped network in a new operator's folder, with free ports and new credentials.
func unpack(t *testing.T, name string) (u *upgrade, facts stoppedFacts) {
	u = &upgrade{operator: newOperator(t), new: labtest.Binary(t)}
	u.extract(stoppedNetwork{name: name}.archive())
	text, err := os.ReadFile(u.path(factsFile))
	u.check(errors.Join(err, json.Unmarshal(text, &facts)))
	u.entries = facts.Entries
	u.install(u.new)

	admin := u.lab().Admin
	n := admin.Network.Clone()
	u.check(lab.Place(n, 0))
	other, err := folder.Create(t.TempDir(), n, network.Listed(nil))
	u.check(err)
	for _, name := range []string{"ca.crt", "ca.pem"} {
		u.check(os.Rename(filepath.Join(other.Dir, name), filepath.Join(admin.Dir, name)))
	}
	u.check(errors.Join(admin.SetNetwork(n), admin.RenewTokens(), admin.WriteAll()))
	for _, r := range u.lab().Replicas() { // an earlier run that was killed has left them, and they have seen more than this data
		u.check(folder.ForgetWitness(r.Dir))
	}
	return u, facts
}

func (o *operator) extract(archive string) {
	file, err := os.Open(archive)
	o.check(err)
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	o.check(err)
	for packed := tar.NewReader(zipped); ; {
		header, err := packed.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		o.check(err)
		name := header.Name
		if header.Typeflag == tar.TypeDir {
			o.check(os.MkdirAll(o.path(name), 0o700))
			continue
		}
		content, err := io.ReadAll(packed)
		o.check(err)
		o.check(os.MkdirAll(filepath.Dir(o.path(name)), 0o700))
		o.write(name, string(content))
	}
}

// payAtomically pays 1.00 from each of Mars's accounts given. It gives the first row's outcome, reason and id.
func (o *operator) payAtomically(payers ...string) string {
	o.t.Helper()
	c, err := o.lab().Client(mars)
	o.check(err)
	defer c.Close()
	batch := &api.PayBatchRequest{Atomic: true, Key: "wages"}
	for _, payer := range payers {
		batch.Payments = append(batch.Payments, &api.Payment{From: payer, To: "earth:1", AmountMinor: 100})
	}
	response, err := c.PayBatch(o.t.Context(), batch)
	o.check(err)
	a := response.Answers[0]
	return strings.Join(strings.Fields(a.Outcome+" "+a.Reason+" "+a.Id), " ")
}

func TestANetworkThatAnyReleaseStoppedStarts(t *testing.T) {
	t.Parallel()
	for _, n := range stoppedNetworks {
		t.Run(n.name, func(t *testing.T) {
			u, facts := unpack(t, n.name)
			if n.format == 2 {
				u.requireUnmarkedDataIsChecked()
			}
			if n.format <= 2 { // no witness has seen this data, which might as well be another network's
				u.run("up --detach", 1, "meridian replica adopt")
				for _, r := range u.lab().Replicas() {
					u.run("replica adopt --yes --replica "+r.Name, 0, "")
				}
			}
			up := u.command("up --detach")
			if n.format == 3 { // with no word that all are upgraded, the outposts wait only until they hear each other
				up.Env = append(os.Environ(), "MERIDIAN_ALL_UPGRADED=false")
			}
			if out, err := up.CombinedOutput(); err != nil {
				t.Fatalf("up: %v\n%s", err, out)
			}
			u.explainFailure()
			if n.restoreReached != "" {
				u.run("pay mars:1 earth:1 7.77 --timeout 1s --key restored", 3, "")
				u.run("fault restore mars", 0, "")
				u.payOnceRecovered("restored")
			}
			u.pay("earth:1 mars:1 1.00 --key upgraded --wait final")
			u.requireStored(n, facts)
			u.requireMarks(facts.Marks)
			u.awaitNewestFormat()
			u.requireNoRejoin()
			if n.restoreReached != "" {
				return
			}
			u.run("backup verify monday --replica mars/1", 0, "can be restored")
			u.restoreMarsAsInstalled()
			u.payOnceRecovered("again --memo again")
			u.requireStored(n, facts)
		})
	}
}

func (u *upgrade) requireStored(n stoppedNetwork, facts stoppedFacts) {
	u.t.Helper()
	u.awaitHealth(u.entries)
	u.requireHistoryAndKeys(facts.Marks)
	u.run("pay "+lunch+"monday", 1, "2 entries with the same fields")
	if n.format > 1 {
		if again, changed := u.payAtomically("mars:1", "mars:2"), u.payAtomically("mars:2"); again != facts.Batch || changed != "invalid key_reused" {
			u.t.Errorf("the batch had got %q, and gets %q, and %q with a row dropped", facts.Batch, again, changed)
		}
	}
	u.requireAgreement()
}

func TestEveryHarmToAnEarlierReleasesBackupIsFound(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"v1", "v2", "v3", "v4", "v5", "v6", "v7"} {
		t.Run(name, func(t *testing.T) {
			u, _ := unpack(t, name)
			u.check(os.RemoveAll(u.path(".meridian/mars-1/data")))
			u.requireEveryHarmIsFound("monday", "backup restore monday --replica mars/1 --yes")
		})
	}
}

// requireUnmarkedDataIsChecked is for the second release, which didn't write down whose data a folder holds.
func (u *upgrade) requireUnmarkedDataIsChecked() {
	u.requireForeign(".meridian/earth-1/data", "foreign data")
	u.requireUnproven("mars/2")
	u.run("replica adopt --replica mars/2", 1, "not confirmed")
	u.run("replica adopt --replica mars/2 --yes --json", 0, `"adopted":true`)

	// Nothing in another network's young data shows whose it is.
	other := &operator{t: u.t, dir: u.path("other")}
	other.extract(stoppedNetwork{name: "v1"}.archive())
	const data = ".meridian/mars-3/data"
	u.check(errors.Join(os.Rename(u.path(data), u.path("own")), os.Rename(other.path(data), u.path(data))))
	u.requireUnproven("mars/3")
	u.check(errors.Join(os.RemoveAll(u.path(data)), os.Rename(u.path("own"), u.path(data))))
}

// requireUnproven has a replica refuse its data, and leave it as it is.
func (u *upgrade) requireUnproven(replica string) {
	u.t.Helper()
	data := ".meridian/" + strings.Replace(replica, "/", "-", 1) + "/data"
	before := u.contentsOf(data)
	ctx, cancel := context.WithTimeout(u.t.Context(), 30*time.Second) // ends a replica that starts
	defer cancel()
	node := exec.CommandContext(ctx, u.new, "node", "--dir", u.folder(replica))
	if out, err := node.CombinedOutput(); !strings.Contains(string(out), "meridian replica adopt") || node.ProcessState.ExitCode() != 1 {
		u.t.Fatalf("a replica on unmarked data: %v\n%s", err, out)
	}
	u.requireUnchanged(data, before)
}
