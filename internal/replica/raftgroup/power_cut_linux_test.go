package raftgroup

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

var (
	cutDir    = flag.String("power-cut-dir", "", "the folder that TestWriteUntilThePowerIsCut writes to")
	cutCopies = flag.Bool("power-cut-copies", false, "have it clone the record of the log's end now and then, as cp does on XFS")
)

// scripts/power-cuts.sh runs this in a virtual machine, and compares the last write that it reports with what the next boot finds.
func TestWriteUntilThePowerIsCut(t *testing.T) {
	if *cutDir == "" {
		t.Skip("scripts/power-cuts.sh runs it")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	f, id, runtime := folder{vfs.Default, *cutDir}, identity{lineage: 1, id: 1, replicas: 3}, loop.NewReal()
	if Vacant(f.fs, f.dir) {
		must(f.format(id))
	}
	log, err := raftlog.Open(raftlog.Config{
		FS: f.fs, Dir: f.path(logName), Rand: runtime, Now: runtime.Now, Background: runtime.NewLoop("spare"), SegmentBytes: 1 << 20,
	})
	must(err)
	recorded, _ := f.readLogEnd()
	fmt.Println("found", log.Seq(), recorded.Seq)
	must(f.checkLogEnd(recorded, log))
	r := &replica{identity: id, log: log, state: raftlog.State{Term: 1}}
	r.endFile, err = f.openLogEnd(logEnd{r.diskState(), log.Last().Term})
	must(err)
	for {
		if *cutCopies && rand.N(4) == 0 {
			must(clone(f.path(logEndName), f.path("copy")))
		}
		record, after := r.nextRecord(&write{entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(log.Last().Index + 1), Data: make([]byte, rand.N(6000))}}})
		must(r.writeRecord(record, after))
		fmt.Println("wrote", after.Seq, "shared", r.endFile.SharesFlush())
		log.Publish(record)
		must(log.Compact(after.LastIndex)())
	}
}

func clone(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer target.Close()
	return unix.IoctlFileClone(int(target.Fd()), int(source.Fd()))
}
