package cli_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/replica/folder"
)

// runInterrupted runs a command as if Ctrl-C had come before its first check. It must fail.
func (o *operator) runInterrupted(line string) {
	o.t.Helper()
	ctx, interrupt := context.WithCancel(o.t.Context())
	interrupt()
	var out strings.Builder
	if code := cli.Run(ctx, strings.Fields(line), nil, &out, &out); code != 1 || !strings.Contains(out.String(), "interrupted") {
		o.t.Errorf("meridian %s exited %d after Ctrl-C:\n%s", line, code, &out)
	}
}

func TestACommandWhoseCheckIsCutShortChangesNothing(t *testing.T) {
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	o.awaitBackup("monday", "earth/3")
	o.run("fault stop earth/3", 0, "")
	before, dir := o.contentsOf(".meridian/earth-3/data"), " --dir "+o.path(".meridian")

	o.runInterrupted("backup restore " + o.path("monday") + " --replica earth/3 --yes" + dir)
	o.runInterrupted("replica replace earth/3 --yes" + dir)
	o.runInterrupted("backup create " + o.path("tuesday") + " --replica earth/3" + dir)
	o.requireUnchanged(".meridian/earth-3/data", before)
	if _, err := os.Stat(o.path("tuesday")); err == nil {
		t.Error("a backup was made of an outpost that was never asked")
	}
}

func TestAReplicaThatCannotBeAskedIsNotTakenToBeDown(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	// To the command, a certificate that it can't verify is the same as one that has expired.
	stranger := httptest.NewTLSServer(http.NotFoundHandler())
	defer stranger.Close()
	o.write("network.toml", `[[outpost]]
name = "earth"
replica = [{ api = "`+stranger.Listener.Addr().String()+`", raft = "127.0.0.1:1", link = "127.0.0.1:2" }]
`)
	o.run("init --network network.toml --base-port 0", 0, "")
	r, err := folder.Load(o.path(".meridian/earth-1"))
	o.check(err)
	before := o.contentsOf(".meridian/earth-1/data")
	o.run("backup restore --from-peers --yes --dir "+r.Dir, 1, "can't be asked whether it is serving")
	o.run("backup create monday --dir "+r.Dir, 1, "can't be asked whether it is serving")
	o.requireUnchanged(".meridian/earth-1/data", before)
}

func TestNoBackupIsMadeDuringARestore(t *testing.T) {
	longtest.Slow(t)
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("fault blackout mars", 0, "")
	o.run("fault kill mars", 0, "")
	o.run("backup restore --from-peers --replica mars/1 --yes", 0, "")
	o.run("fault restart mars", 0, "")
	labtest.Await(t, "the restore to begin", func() bool {
		out, _ := o.command("status").CombinedOutput()
		return strings.Contains(string(out), "payments and reads are turned away")
	})
	o.run("backup create during --replica mars/1", 1, "is being restored")
	o.run("fault stop mars", 0, "")
	o.run("backup create during --replica mars/1", 1, "is being restored")
	o.run("fault restart mars", 0, "")
	o.run("fault restore mars", 0, "")
	o.awaitBackup("after", "mars/1")
	o.run("fault stop mars", 0, "")
	stopped := o.command("backup create stopped --replica mars/1")
	stopped.Env = append(stopped.Environ(), "TMPDIR="+o.path("missing")) // a system's disk is often smaller than the data
	if out, err := stopped.CombinedOutput(); err != nil || !strings.Contains(string(out), "No majority") {
		t.Fatalf("%v: %s", err, out)
	}
	o.run("backup verify stopped", 0, "is whole")
}

func TestOneReplicaThatCannotBeAskedStopsNoBackup(t *testing.T) {
	o := newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("fault stop earth/1", 0, "")
	r, err := folder.Load(o.path(".meridian/earth-1"))
	o.check(err)
	stranger := httptest.NewUnstartedServer(http.NotFoundHandler())
	o.check(stranger.Listener.Close())
	labtest.Await(t, "the replica's port", func() bool {
		stranger.Listener, err = net.Listen("tcp", r.Self().API)
		return err == nil
	})
	stranger.Start()
	defer stranger.Close()
	o.run("backup create monday --replica earth/2 --json", 0, `"no_majority":false`)
}

func TestARestoreNamesAllOldData(t *testing.T) {
	o := newOperator(t)
	o.run("init --network network.toml --accounts accounts.csv --base-port 0", 0, "")
	var first struct {
		OldData string `json:"old_data"`
	}
	o.check(json.Unmarshal(o.run("backup restore --from-peers --replica mars/1 --yes --json", 0, "data.old-"), &first))
	o.run("backup restore --from-peers --replica mars/1 --yes", 0, first.OldData)
}
