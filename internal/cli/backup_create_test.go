package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestABackupAddsOnlyWhatIsNew(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("fault blackout mars", 0, "")
	sheet := "reference,from,to,amount,memo\n"
	for i := range 5000 {
		sheet += fmt.Sprintf("wage-%d,mars:1,earth:1,0.01,Wage %[1]d\n", i)
	}
	o.write("wages.csv", sheet)
	o.run("pay --file wages.csv --run march --timeout 2m", 0, "")
	var first, second struct {
		Written int64 `json:"written_bytes"`
	}
	o.check(json.Unmarshal(o.run("backup create nightly --replica mars/1 --json", 0, `"same_disk":true`), &first))
	const last = "pay mars:1 earth:1 2 --key last --timeout 2m --json"
	o.run(last, 0, "")
	o.check(json.Unmarshal(o.run("backup create nightly --replica mars/1 --json", 0, ""), &second))
	if second.Written == 0 || second.Written > first.Written/4 {
		t.Errorf("the first run wrote %d bytes, and the second %d", first.Written, second.Written)
	}

	o.run("fault kill mars", 0, "")
	o.run("fault wipe mars", 0, "")
	o.run("backup restore nightly --discard vault --replica mars/1 --yes", 0, "Restored mars/1 from nightly")
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
	o.run(last, 0, `"replayed":true`)
	o.run("pay --file wages.csv --run march --json", 0, `"new":0,"replayed":5000,`)

	// The same folder goes on after a restore.
	o.run("backup create nightly --replica mars/1", 0, "Backed mars up")
	o.run("backup verify nightly", 0, "is whole")
	o.run("backup compare nightly --replica mars/1", 0, "mars has all 5002 entries")
}

func TestABackupLandsOnlyWhereItIsMeantTo(t *testing.T) {
	o := newOperator(t)
	o.run("init --network network.toml --accounts accounts.csv --base-port 0", 0, "")
	o.check(os.MkdirAll(o.path("mnt/nas"), 0o700))
	o.write("mnt/notes.txt", "")
	for to, why := range map[string]string{
		"sftp://127.0.0.1/offsite/monday": "is a URL",
		"s3://bucket/monday":              "is a URL",
		"mnt/nas/ledger/mars/monday":      "mnt/nas/ledger/mars is not there",
		"mnt":                             "exists already",
	} {
		o.run("backup create "+to+" --replica mars/1", 1, why)
		o.run("backup verify "+to, 1, "")
	}
	for _, made := range []string{"sftp:", "s3:", "mnt/nas/ledger"} {
		if _, err := os.Stat(o.path(made)); err == nil {
			t.Errorf("%s was made", made)
		}
	}
	o.run("backup create mnt/nas/monday --replica mars/1", 0, "on the same disk")
}

// A run writes its objects one by one and its description last, so these are the states in which it can be cut off.
func TestABackupThatWasCutOffGoesOn(t *testing.T) {
	longtest.Slow(t)
	o := newFundedMars(t)
	o.run("pay mars:1 earth:1 1 --timeout 2m", 0, "")
	o.run("fault stop mars", 0, "")
	o.run("backup create whole --replica mars/1", 0, "")
	for i, unwritten := range []string{"backup.toml", "*/snapshots", "mars.*", "[^p]*"} {
		to := fmt.Sprint("cut-", i)
		o.check(os.CopyFS(o.path(to), os.DirFS(o.path("whole"))))
		paths, err := filepath.Glob(o.path(to + "/" + unwritten))
		if err != nil || paths == nil {
			t.Fatalf("a backup has no %s: %v", unwritten, err)
		}
		for _, path := range append(paths, o.path(to+"/backup.toml")) {
			o.check(os.RemoveAll(path))
		}
		o.run("backup verify "+to, 1, "not a whole backup")
		o.run("backup create "+to+" --replica mars/1", 0, "Backed mars up")
		o.run("backup verify "+to, 0, "is whole")
	}
}
