//go:build long

package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
)

func (o *operator) requireReplicas(outpost int, want ...string) {
	o.t.Helper()
	var got []string
	for _, r := range o.status("")[outpost].Replicas {
		got = append(got, strings.Replace(filepath.Base(r.Dir), "-", "/", 1))
	}
	if !slices.Equal(got, want) {
		o.t.Errorf("status shows %v, want %v", got, want)
	}
}

// addUnheard adds a replica, from a terminal that is gone before the command can say so.
func (o *operator) addUnheard(outpost string) {
	gone, terminal, err := os.Pipe()
	o.check(errors.Join(err, gone.Close()))
	defer terminal.Close()
	add := o.command("replica add " + outpost)
	add.Stdout = terminal
	_ = add.Run()
}

func TestRunbookAddAndRemoveReplicas(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	o.run("keys rotate mars", 0, "")
	o.run("fault blackout mars", 0, "")
	stop := o.keepPaying()
	o.write(".meridian/mars-4", "in the way of the new folder")
	o.run("replica add mars --key fourth", 1, "mars-4")
	o.run("fault restart mars", 0, "")
	o.check(os.Remove(o.path(".meridian/mars-4")))
	o.run("replica add mars --key fourth", 0, "mars has 4 replicas")
	o.run("replica add mars --key fourth --json", 0, `"done":true,"replicas":4`)
	_ = o.command("replica add mars --key fifth --timeout 300ms").Run() // wherever this is cut off
	o.run("replica add mars --key fifth", 0, "mars has 5 replicas")
	o.run("fault kill mars/2", 0, "")
	o.run("replica remove mars/3", 3, "mars/2 is not voting")
	o.run("replica remove mars/2", 0, "which leaves 4")
	o.run("replica remove mars/2", 0, "which leaves 4")
	_ = o.command("replica remove mars/1 --timeout 300ms").Run()
	o.run("replica remove mars/1", 0, "which leaves 3")
	o.run("replica remove mars/9", 2, "not a replica")
	o.run("fault restart mars/1", 2, "removed")
	o.run("replica remove earth/1", 1, "only replica")
	o.addUnheard("earth")
	o.run("replica add earth", 0, "earth has 2 replicas")
	o.run("replica remove earth/1", 0, "which leaves 1")
	o.run("fault restore mars", 0, "")
	entries := openings + stop()
	o.awaitCalm(entries)
	o.requireReplicas(mars, "mars/3", "mars/4", "mars/5")
	o.run("status --api "+o.lab().Replica(mars, 4).API, 0, "mars/5")

	o.run("down", 0, "")
	o.run("up --detach", 0, "")
	o.run("keys rotate mars --now", 0, "")
	o.awaitHealth(entries)
	o.awaitVault("mars")
	o.destroyMars()
	o.run("backup restore --from-vault --replica mars/4 --yes", 0, "Restored mars/4")
	o.bringMarsBack()
	o.awaitCalm(entries)
	o.run("pay mars:1 earth:1 1.00", 0, "")
	o.awaitCalm(entries + 1)
	o.requireReplicas(0, "earth/2")
}

func TestProductionAddAndRemoveReplicas(t *testing.T) {
	o, stops := newProduction(t)
	stop := o.keepPaying()
	o.run("replica add mars", 2, "--host")
	at := freeAddresses(o).Outposts[mars].Replicas[0]
	o.run(fmt.Sprintf("replica add mars --key k --new-api %s --new-raft %s --new-link %s", at.API, at.Raft, at.Link), 0, "It then joins by itself")
	o.ship("mars-4")
	o.serve("mars-4")
	o.awaitVoters()
	o.awaitOutput("replica add mars --key k", 0, "mars has 4 replicas")
	o.run("replica add mars --new-api "+at.API, 0, "mars has 4 replicas")
	o.run("replica remove mars/1", 0, "which leaves 3")
	stops["mars-1"]()
	stops["mars-2"]()

	// Earth has not been given the new file.
	o.run("pay earth:1 mars:1 1.00 --wait final --timeout 2m", 0, "")
	o.serve("mars-2")
	o.awaitHealth(openings + 1 + stop())
}

func TestProductionRemovalRightAfterAnAddition(t *testing.T) {
	o, _ := newProduction(t)
	file := filepath.Join(o.lab().Admin.Dir, folder.NetworkFile)
	before := rig.Must(os.ReadFile(file))(t)
	at := freeAddresses(o).Outposts[mars].Replicas[0]
	o.run(fmt.Sprintf("replica add mars --new-api %s --new-raft %s --new-link %s", at.API, at.Raft, at.Link), 0, "")
	o.ship("mars-4")
	o.serve("mars-4")
	l := o.lab()
	labtest.Await(t, "the new replica to vote", func() bool {
		s, _ := l.Status(t.Context(), l.Replica(mars, 3))
		return s.GetReplica().GetRole() == "follower"
	})
	o.run("replica remove mars/1 --timeout 2m", 0, "which leaves 3")

	// A file from before would have a rolling restart pass over the new replica.
	o.check(os.WriteFile(file, before, 0o600))
	o.run("replica restart mars --with false --timeout 2m", 1, "disagree about mars/4")
}

func TestAReplacementUndoesNoChangeThatIsMadeBesideIt(t *testing.T) {
	o, stops := newProduction(t)
	stops["mars-2"]()
	l := o.lab()
	unlock := rig.Must(folder.Lock(l.Admin.Dir))(t)
	replace, done := o.command("replica replace mars/2 --yes --new-api "+freeAddresses(o).Outposts[mars].Replicas[0].API), make(chan error, 1)
	go func() { done <- replace.Run() }()
	select {
	case err := <-done:
		t.Fatalf("it ended while another command had the admin folder: %v", err)
	case <-time.After(2 * time.Second):
	}
	other := l.Network.Clone()
	other.Outposts[mars].Lead = time.Minute
	o.check(l.Admin.SetNetwork(other))
	unlock()
	o.check(<-done)
	if now := o.lab().Network.Outposts[mars]; now.Lead != time.Minute || now.Replicas[1] == other.Outposts[mars].Replicas[1] {
		t.Errorf("one of the changes is lost: %+v", now)
	}
}

// A number is used again once all seven have been, and its folder may then have a removed replica's data.
func TestAnAdditionNamesTheDataThatItSetsAside(t *testing.T) {
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("fault stop earth/3", 0, "")
	for _, to := range []string{"data", "data/set-aside"} {
		o.check(os.CopyFS(o.path(".meridian/earth-4/"+to), os.DirFS(o.path(".meridian/earth-3/data"))))
	}
	o.run("fault restart earth/3", 0, "")
	const add = "replica add earth --key fourth --timeout 2m"
	said := string(o.run(add, 0, ""))
	moved, err := filepath.Glob(o.path(".meridian/earth-4/data.old-*/set-aside"))
	if err != nil || len(moved) != 1 || !strings.Contains(said, "meridian backup compare "+moved[0]) {
		t.Fatalf("the data is in %q (%v), and the command says: %s", moved, err, said)
	}
	o.run(add+" --json", 0, `"to_compare":["`+moved[0])
}
