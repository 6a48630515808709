package vault_test

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

func newBackup() (*vault.Vault, vault.Store) {
	s := vault.Folder(vfs.NewMem(), "/backup")
	return must(vault.Create(s, mars, vault.KindBackup)), s
}

func shelf(s vault.Store, name string) []string {
	return must(s.List("mars.net/"+name+"/", "", func() {}))
}

func wantRestored(t *testing.T, v *vault.Vault, want []byte) vault.Laid {
	t.Helper()
	got, laid, err := restored(v, lineage)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("restored %d bytes of %d: %v", len(got), len(want), err)
	}
	return laid
}

// share refuses to sync a folder, as some mounted shares do.
type share struct{ vfs.FS }

func (share) OpenDir(string) (vfs.File, error) { return nil, syscall.EINVAL }

func TestAFolderIsAStore(t *testing.T) {
	vaulttest.Contract(t, vault.Folder(vfs.Default, t.TempDir()+"/a/vault"))
	vaulttest.Contract(t, vault.Folder(share{vfs.NewMem()}, "/a/vault"))
}

func TestAShareThatIsNotMountedIsNotWrittenTo(t *testing.T) {
	fs := vfs.NewMem()
	s := vault.Folder(fs, "/mnt")
	must(vault.Create(s, mars, vault.KindVault))
	must(0, errors.Join(fs.Rename("/mnt", "/elsewhere"), fs.MkdirAll("/mnt", 0o700)))
	_, listErr := s.List("a/", "", func() {})
	if err := s.Put("a/b", []byte{1}); !errors.Is(err, vault.ErrMissing) || !errors.Is(listErr, vault.ErrMissing) || len(must(fs.List("/mnt"))) > 0 {
		t.Fatalf("Put gave %v and List %v, and left %q", err, listErr, must(fs.List("/mnt")))
	}
}

func TestAnothersVaultIsRefused(t *testing.T) {
	_, s := newBackup()
	for _, other := range []vault.Owner{{Network: "net", Genesis: 1, Outpost: "moon"}, {Network: "other", Genesis: 1, Outpost: "mars"}} {
		if _, err := vault.Create(s, other, vault.KindBackup); !errors.Is(err, vault.ErrForeign) {
			t.Errorf("%v got %v", other, err)
		}
	}
	if _, err := vault.Create(s, mars, vault.KindVault); !errors.Is(err, vault.ErrForeign) {
		t.Errorf("a backup was taken for a vault: %v", err)
	}
}

func TestABackupAddsOnlyWhatIsNew(t *testing.T) {
	o := newOutpost(t, 1)
	v, s := newBackup()
	o.commit(3)
	must(o.addTo(v))
	wantRestored(t, v, o.content)
	o.commit(500)
	o.snapshot()
	o.commit(20)
	must(o.addTo(v))
	for round := range 4 {
		o.commit(5)
		if round%2 == 1 {
			o.snapshot()
		}
		added := must(o.addTo(v))
		must(0, v.Trim(lineage))
		if laid := wantRestored(t, v, o.content); added.Bytes > 320_000 || laid.Last != added.Last || laid.Commit != added.Commit {
			t.Fatalf("round %d added %+v, and laid %+v", round, added, laid)
		}
	}
	if manifests := shelf(s, "snapshots"); len(manifests) != 1 {
		t.Errorf("trimming left %q", manifests)
	}
}

// Two files of checksummed records have the same CRC if the records have the same lengths.
func TestFilesWithOneChecksumAreToldApart(t *testing.T) {
	v, _ := newBackup()
	for seed := range byte(2) {
		o := newOutpost(t, seed)
		o.commit(10)
		o.snapshot()
		must(v.Add(context.Background(), vault.Lineage{ID: uint64(seed)}, o.fs, "/data", false, vault.Losses{}))
		if got, _, err := restored(v, uint64(seed)); err != nil || !bytes.Equal(got, o.content) {
			t.Fatalf("lineage %d was restored with another's file: %v", seed, err)
		}
	}
}

func TestABackupRefusesADiskThatIsOlderOrForked(t *testing.T) {
	v, _ := newBackup()
	o, older, forked := newOutpost(t, 1), newOutpost(t, 1), newOutpost(t, 2)
	o.commit(10)
	older.commit(5)
	forked.commit(15)
	must(o.addTo(v))
	if _, err := older.addTo(v); !errors.Is(err, vault.ErrHasMore) {
		t.Errorf("an older disk gave %v", err)
	}
	if _, err := forked.addTo(v); !errors.Is(err, vault.ErrForked) {
		t.Errorf("a forked disk gave %v", err)
	}
	wantRestored(t, v, o.content)
}

func TestDamageIsFoundAndTheNextBackupMendsIt(t *testing.T) {
	for _, kind := range []string{"files", "log", "snapshots"} {
		for name, damage := range map[string]func(vault.Store, string){
			"flipped": func(s vault.Store, name string) {
				data := must(s.Get(name))
				data[len(data)/2] ^= 1
				must(0, s.Put(name, data))
			},
			"cut":     func(s vault.Store, name string) { must(0, s.Put(name, must(s.Get(name))[:9])) },
			"deleted": func(s vault.Store, name string) { must(0, s.Delete(name)) },
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				o := newOutpost(t, 1)
				v, s := newBackup()
				o.commit(5)
				o.snapshot()
				o.commit(450) // two objects
				must(o.addTo(v))
				damage(s, shelf(s, kind)[0])
				if _, laid, err := restored(v, lineage); !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, vault.ErrNoSnapshot) && laid.Shown <= laid.Commit {
					t.Fatalf("the damage went unseen: %+v, %v", laid, err)
				}
				must(o.addTo(v))
				wantRestored(t, v, o.content)
			})
		}
	}
}

// dying fails every write after some have succeeded.
type dying struct {
	vault.Store
	writes int
}

func (d *dying) write(do func() error) error {
	if d.writes--; d.writes < 0 {
		return syscall.EIO
	}
	return do()
}

func (d *dying) Put(name string, data []byte) error {
	return d.write(func() error { return d.Store.Put(name, data) })
}

func (d *dying) Delete(name string) error {
	return d.write(func() error { return d.Store.Delete(name) })
}

func TestABackupCanBeRestoredWheneverItsWriterDies(t *testing.T) {
	for writes, done := 0, false; !done; writes++ {
		o := newOutpost(t, 1)
		v, s := newBackup()
		o.commit(5)
		o.snapshot()
		o.commit(5)
		must(o.addTo(v))
		before := slices.Clone(o.content)
		o.commit(5)
		o.snapshot()
		o.commit(5)
		mortal := must(vault.Open(&dying{s, writes}, mars))
		_, err := o.addTo(mortal)
		done = err == nil && mortal.Trim(lineage) == nil
		if got, _, err := restored(v, lineage); err != nil || !bytes.HasPrefix(got, before) || !bytes.HasPrefix(o.content, got) {
			t.Fatalf("after %d writes, %d bytes were restored: %v", writes, len(got), err)
		}
		must(o.addTo(v))
		wantRestored(t, v, o.content)
	}
}

func TestTwoHistoriesInOneLineageAreRefused(t *testing.T) {
	v, s := newBackup()
	other, theirs := newBackup()
	a, b := newOutpost(t, 1), newOutpost(t, 2)
	a.commit(5)
	b.commit(8)
	must(a.addTo(v))
	must(b.addTo(other))
	for _, name := range shelf(theirs, "log") {
		must(0, s.Put(name, must(theirs.Get(name))))
	}
	must(0, s.Put(path.Dir(shelf(s, "log")[0])+"/.DS_Store", []byte{1}))
	if _, _, err := restored(v, lineage); !errors.Is(err, vault.ErrForked) || !strings.Contains(err.Error(), "log entry") {
		t.Fatalf("got %v", err)
	}
}
