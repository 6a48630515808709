package vault_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
	"meridian.example/meridian/internal/replica/vault"
)

var mars = vault.Owner{Network: "net", Genesis: 1, Outpost: "mars"}

const lineage = 7

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// outpost is a Raft group of one replica, whose machine appends each command to a file as a checksummed record.
type outpost struct {
	t     *testing.T
	sim   *loop.Sim
	fs    *vfs.MemFS
	group *raftgroup.Group
	bytes *rand.ChaCha8

	dir     string
	index   uint64
	content []byte
}

func newOutpost(t *testing.T, seed byte) *outpost {
	o := &outpost{t: t, sim: loop.NewSim(1), fs: vfs.NewMem(), bytes: rand.NewChaCha8([32]byte{seed})}
	if err := raftgroup.Format(o.fs, "/data", lineage, 0, 1); err != nil {
		t.Fatal(err)
	}
	process := o.sim.NewProcess()
	o.group = must(raftgroup.Start(raftgroup.Config{
		Runtime: process, FS: o.fs, Dir: "/data", Replicas: 1, Witness: new(witness.Memory), Machine: o,
		ApplyLoop: process.NewLoop("apply"), OnFatal: func(err error) { t.Fatal(err) },
	}))
	o.sim.Run(2 * time.Second)
	return o
}

func (o *outpost) Open(dir string, _ *raftgroup.Snapshot) error { o.dir = dir; return nil }
func (*outpost) Close()                                         {}
func (*outpost) SetLeading(bool)                                {}
func (*outpost) Layout(string) disk.Layout                      { return nil }

func (o *outpost) Apply(entries []raftgroup.Committed) error {
	for _, e := range entries {
		o.index, o.content = e.Index, disk.Seal(append(o.content, e.Data...), len(o.content))
	}
	return nil
}

// commit commits commands of 10 kB each.
func (o *outpost) commit(commands int) {
	for range commands {
		command := make([]byte, 10_000)
		_, _ = o.bytes.Read(command)
		o.group.Propose(command, nil, func(err error) { o.t.Fatal(err) })
		o.sim.Run(10 * time.Millisecond)
	}
}

func (o *outpost) snapshot() {
	file := must(o.fs.Create(o.dir+"/records", vfs.WriteCategoryUnspecified))
	must(file.Write(slices.Clone(o.content)))
	s := raftgroup.Snapshot{Index: o.index, State: fmt.Append(nil, o.index), Files: []disk.File{{Name: "records", Size: int64(len(o.content))}}}
	o.group.SaveSnapshot(s, func(err error) { must(0, err) })
	o.sim.Run(time.Second)
}

func (o *outpost) addTo(v *vault.Vault) (vault.Added, error) {
	return v.Add(context.Background(), vault.Lineage{ID: lineage}, o.fs, "/data", true, vault.Losses{})
}

// restored gives the content that a machine would have, started from what the vault lays out, after a power cut.
func restored(v *vault.Vault, lineage uint64) (content []byte, laid vault.Laid, err error) {
	fs := vfs.NewCrashableMem()
	if laid, err = v.Lay(context.Background(), lineage, fs, "/copy"); err != nil {
		return nil, laid, err
	}
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	must(0, raftgroup.Verify(fs, "/copy", laid.Last.Index))
	err = raftgroup.Scan(fs, "/copy", func(dir string, s *raftgroup.Snapshot) error {
		if s != nil {
			content = must(io.ReadAll(must(fs.Open(dir + "/records"))))
		}
		return nil
	}, func(_ uint64, data []byte) error {
		content = disk.Seal(append(content, data...), len(content))
		return nil
	})
	return content, laid, err
}
