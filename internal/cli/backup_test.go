package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
)

func (o *operator) path(name string) string { return filepath.Join(o.dir, name) }

// contentsOf maps the files in a folder to their bytes.
func (o *operator) contentsOf(dir string) map[string]string {
	contents := map[string]string{}
	o.check(filepath.WalkDir(o.path(dir), func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		contents[strings.TrimPrefix(path, o.dir)] = string(data)
		return err
	}))
	return contents
}

func (o *operator) requireUnchanged(dir string, was map[string]string) {
	o.t.Helper()
	if !maps.Equal(o.contentsOf(dir), was) {
		o.t.Fatalf("%s has changed", dir)
	}
}

// awaitBackup backs a replica up as soon as that has caught up.
func (o *operator) awaitBackup(to, replica string) {
	labtest.Await(o.t, "a backup of "+replica, func() bool { return o.command("backup create "+to+" --replica "+replica).Run() == nil })
}

// requireEveryHarmIsFound cuts, changes and removes in turn each file that a backup needs.
func (o *operator) requireEveryHarmIsFound(backup, restore string) {
	o.t.Helper()
	for name, text := range o.contentsOf(backup) {
		if base := filepath.Base(name); base == "backup.toml" || base == "lock" || strings.Contains(name, "/lineages/") {
			continue
		}
		refused := func() {
			o.run("backup verify "+backup, 1, "is not a whole backup")
			o.run(restore, 1, "is not a whole backup")
		}
		if strings.HasSuffix(name, ".json") {
			text = strings.TrimSpace(text)
		}
		if text != "" {
			flipped := []byte(text)
			flipped[len(text)/2] ^= 1
			for _, harmed := range []string{text[:len(text)-1], text[:len(text)/2], string(flipped)} {
				o.write(name, harmed)
				refused()
			}
		}
		o.check(os.Remove(o.path(name)))
		refused()
		o.write(name, text)
	}
	o.run("backup verify "+backup, 0, "is whole")
}

func TestABackupProvesThatItIsWhole(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	o.run("backup create monday --replica earth/leader --json", 0, `"no_majority":false`)
	o.run("fault kill earth", 0, "")
	o.run("backup verify monday --dir nowhere --json", 0, `"outpost":"earth","made_at":`)
	o.run("backup verify monday --dir .meridian/earth-2", 0, "earth/2 can be restored from it")
	o.run("backup verify monday --replica mars/1", 1, "is a backup of earth")
	o.run("backup verify .meridian/earth-1/data", 1, "which has a backup.toml")

	const restore = "backup restore monday --replica earth/1 --yes"
	before := o.contentsOf(".meridian/earth-1/data")
	o.requireEveryHarmIsFound("monday", restore)
	const description = "/monday/backup.toml"
	text := o.contentsOf("monday")[description]
	o.write(description, strings.Replace(text, "made = 2", "made = 3", 1))
	o.run(restore, 1, "fails its checksum")

	o.write(description, regexp.MustCompile(`checksum = \d+\n`).ReplaceAllString(text, ""))
	o.run(restore, 1, "is cut short")
	o.requireUnchanged(".meridian/earth-1/data", before)
	o.write(description, text)
	o.run(restore, 0, "Restored earth/1")
}

func TestABackupHasAllThatWasCommittedOrSaysHowOldItIs(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	o.awaitBackup("first", "earth/3")
	o.run("fault fill-disk earth/3 1000", 0, "")
	// A full replica rightly takes entries while it doesn't hear its peers, as on a starved machine. It logs that, and the disk must then be paused anew.
	resumptions := func() int {
		log, err := os.ReadFile(o.path(".meridian/earth-3/log"))
		o.check(err)
		return strings.Count(string(log), "the others seem to have no majority without it")
	}
	var paused time.Time
	for round := 1; ; round++ {
		resumed := resumptions()
		labtest.Await(t, "the log to pause", func() bool {
			out, _ := o.command("status").CombinedOutput()
			return strings.Contains(string(out), "takes no more entries")
		})
		paused = time.Now()
		fresh, stale, all := fmt.Sprint("fresh", round), fmt.Sprint("stale", round), fmt.Sprintf("earth has all %d entries", 2+round)
		o.run("pay earth:1 mars:1 2 --timeout 2m", 0, "")
		o.run("backup create "+fresh+" --replica earth/2", 0, "")
		o.run("backup compare "+fresh+" --replica earth/2", 0, all)
		backUp := o.command("backup create " + stale + " --replica earth/3")
		out, err := backUp.CombinedOutput()
		if err == nil {
			o.run("backup compare "+stale+" --replica earth/2", 0, all)
		} else if backUp.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), "earth/3: it is not keeping up") {
			t.Fatalf("%v: %s", err, out)
		} else if _, err := os.Stat(o.path(stale)); err == nil {
			t.Error("a backup that was refused left its folder behind")
		}
		o.run("fault kill earth/3", 0, "") // before its peers, whose death would end the pause
		if resumptions() == resumed {
			if err == nil {
				t.Fatalf("a paused replica gave a backup: %s", out)
			}
			break
		}
		if round == 5 {
			t.Fatal("the log never stayed paused")
		}
		o.run("fault restart earth/3", 0, "")
	}

	o.run("fault kill earth", 0, "")
	var last struct {
		MadeAt time.Time `json:"made_at"`
	}
	o.check(json.Unmarshal(o.run("backup create last --replica earth/3 --json", 0, `"no_majority":true`), &last))
	first := last
	o.check(json.Unmarshal(o.run("backup verify first --json", 0, ""), &first))
	if last.MadeAt.After(paused) || last.MadeAt.Before(first.MadeAt.Add(-time.Second)) {
		t.Errorf("a disk that stopped between %v and %v is dated %v", first.MadeAt, paused, last.MadeAt)
	}
}

// writeOldBackup backs a stopped replica up as the releases before format 3 did, and gives the backup's last index.
func (o *operator) writeOldBackup(to, replica, outpost string) uint64 {
	index, err := raftgroup.Salvage(vfs.Default, o.path(replica+"/data"), o.path(to+"/data"))
	o.check(err)
	var secrets struct{ Network string }
	o.check(folder.ReadTOML(o.path(replica+"/secrets.toml"), &secrets))
	o.check(folder.WriteTOML(o.path(to+"/backup.toml"), folder.Backup{Network: secrets.Network, Outpost: outpost, Made: time.Now(), Index: index}))
	return index
}

func TestABackupOfAnEarlierReleaseStillRestores(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	o.run("pay mars:1 earth:1 1 --key kept --timeout 2m", 0, "")
	o.run("fault kill mars", 0, "")
	index := o.writeOldBackup("old", ".meridian/mars-1", "mars")
	o.run("backup create old --replica mars/1", 1, "choose another name")
	o.run("fault wipe mars", 0, "")

	const restore = "backup restore old --discard vault --replica mars/1 --yes"
	o.requireEveryHarmIsFound("old", restore)
	// With no checksum, the index must still be the log's last.
	const description = "/old/backup.toml"
	text := o.contentsOf("old")[description]
	o.write(description, strings.Replace(text, fmt.Sprint("index = ", index), fmt.Sprint("index = ", index-1), 1))
	o.run(restore, 1, "should end at")
	o.write(description, text)
	o.run(restore, 0, "nothing in it proves")
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
	o.run("pay mars:1 earth:1 1 --key kept --timeout 2m --json", 0, `"replayed":true`)
}

// requireForeign puts a copy of the data in from under mars/1, which is stopped, and has everything that opens it stop.
func (o *operator) requireForeign(from, why string) {
	o.t.Helper()
	const dir, data = ".meridian/mars-1", ".meridian/mars-1/data"
	o.check(os.Rename(o.path(data), o.path(data+".own")))
	o.check(os.CopyFS(o.path(data), os.DirFS(o.path(from))))
	before := o.contentsOf(data)
	for _, command := range []string{"node", "backup create copy", "backup restore --yes " + data, "backup compare " + data, "replica adopt --yes"} {
		o.run(command+" --dir "+dir, 1, why)
	}
	o.requireUnchanged(data, before)
	o.check(os.RemoveAll(o.path(data)))
	o.check(os.Rename(o.path(data+".own"), o.path(data)))
}

func TestForeignDataIsRefused(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach --dir rehearsal", 0, "")
	t.Cleanup(func() {
		if l, err := lab.Attach(o.path("rehearsal")); err == nil {
			_ = l.Destroy()
		}
	})
	o.run("pay earth:1 mars:1 1 --wait final --timeout 2m --dir rehearsal", 0, "")
	o.run("backup create rehearsed --replica mars/1 --dir rehearsal", 0, "")
	o.run("down --dir rehearsal", 0, "")
	time.Sleep(time.Second) // a genesis is a whole second
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --wait final --timeout 2m", 0, "")
	// A replica that has been filled by its peers is marked like any other.
	for _, action := range []string{"kill", "wipe", "restart"} {
		o.run("fault "+action+" earth/1", 0, "")
	}
	o.awaitBackup("rejoined", "earth/1")
	o.run("down", 0, "")

	o.requireForeign("rehearsal/mars-1/data", "holds the data of the network")
	o.requireForeign(".meridian/earth-1/data", "holds the data of earth, and this replica is mars/1")
	o.run("backup restore rehearsed --yes --replica mars/1", 1, "is a backup of the network")
	for _, given := range []string{"", "--dir .meridian", "--dir .meridian/admin", "--dir .meridian/mars-1"} {
		o.run("backup verify rehearsed "+given, 1, "is a backup of the network")
	}
	o.run("backup verify rehearsed --dir rehearsal/admin", 0, "is whole")
	o.run("backup verify rejoined --dir .meridian/mars-1", 1, "is a backup of earth")
	o.run("backup create rejoined --replica mars/1", 1, "holds the data of earth")
	// An earlier release named a backup after the folder around its source.
	o.writeOldBackup("old", ".meridian/earth-1", "earth")
	o.run("backup verify old", 0, "is whole")
	o.writeOldBackup("mislabelled", ".meridian/earth-1", "mars")
	o.run("backup verify mislabelled", 1, "it is another outpost's")

	// Earlier releases wrote no mark.
	for _, dir := range []string{"rehearsal/mars-1", ".meridian/earth-2", ".meridian/mars-1"} {
		o.check(errors.Join(os.Remove(o.path(dir+"/data/owner")), os.Remove(o.path(dir+"/data/owner.copy"))))
	}
	o.requireForeign("rehearsal/mars-1/data", "another network's genesis")
	o.requireForeign(".meridian/earth-2/data", "it is another outpost's")
	o.run("up --detach", 0, "")
	o.run("pay mars:1 earth:1 1 --wait final --timeout 2m", 0, "")
	o.run("down", 0, "")
	o.requireForeign(".meridian/earth-2/data", "holds the data of earth")
}
