package vault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// LayFiles writes some files of a lineage's newest snapshot, and gives the ledger's state in it. create gives nil for a file
// that is not wanted, and may be called for several at once. A lineage that is still at its genesis has ErrNoSnapshot.
func (v *Vault) LayFiles(ctx context.Context, lineage uint64, create func(name string) (io.WriteCloser, error)) (state []byte, _ error) {
	names, err := v.listSnapshots(lineage)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 || names[0].Index == 0 {
		return nil, ErrNoSnapshot
	}
	r := &fileReading{ctx: ctx, Reader: Reader{Vault: v, Spares: new(Spares)}, name: names[0]}
	r.Spares.AddVault(v)
	if err := r.open(); err != nil {
		return nil, err
	}
	if state, err = raftgroup.StateIn(r.description); err != nil {
		return nil, err
	}
	if err = r.layFiles(r.manifest, create); err == nil && len(r.lacking) > 0 {
		err = disk.Corruptf("part of %s is recorded as lost in %s", r.lacking[0], v)
	}
	return state, err
}

// fileReading reads the files of one snapshot. It takes each extent from whichever copy has it.
type fileReading struct {
	ctx context.Context
	Reader
	name        SnapshotName
	manifest    *manifest
	description []byte
	// listed has the snapshot's files by name, with their sums. It is empty if the description has none.
	listed func() map[string]transfer.File

	mu sync.Mutex
	// lacking names the files that have been written with zeros in place of what no copy has.
	lacking []string
}

// open reads the manifest and the description, which no other copy has.
func (r *fileReading) open() (err error) {
	if r.manifest, err = r.getManifest(r.name); err != nil {
		return err
	}
	var description bytes.Buffer
	r.listed = func() map[string]transfer.File { return nil }
	if err := r.copyFile(&description, r.manifest.Files[0]); err != nil {
		return err
	}
	r.description = description.Bytes()
	r.listed = sync.OnceValue(func() map[string]transfer.File {
		files, _ := raftgroup.FilesIn(r.description) // whoever uses the description finds its fault
		byName := make(map[string]transfer.File, len(files))
		for _, f := range files {
			byName[f.Name] = f
		}
		return byName
	})
	return nil
}

// layFiles writes all of a manifest's files but its description, perhaps several at once. create gives nil for one that is not wanted.
func (r *fileReading) layFiles(m *manifest, create func(name string) (io.WriteCloser, error)) error {
	lay := func(f file) error {
		out, err := create(f.Name)
		if out == nil || err != nil {
			return err
		}
		return errors.Join(r.copyFile(out, f), out.Close())
	}
	recent := m.Files[1:]
	errs := make([]error, len(recent)+len(m.Settled))
	r.parallel(len(errs), func(i int) {
		if i < len(recent) {
			errs[i] = lay(recent[i])
			return
		}
		list := &m.Settled[i-len(recent)]
		files, err := r.getSettled(list)
		if damaged(err) && len(r.Spares.Sources) > 0 {
			files, err = r.unlisted(list.List.shard()), nil
		}
		for ; err == nil && len(files) > 0; files = files[1:] {
			err = lay(files[0])
		}
		errs[i] = err
	})
	slices.Sort(r.lacking)
	return cmp.Or(errs...)
}

// unlisted stands in for a damaged list of settled files. The description has the same files, and spares may have their bytes.
func (r *fileReading) unlisted(s shard) (files []file) {
	for name, listed := range r.listed() {
		if shardOf(name) == s && !slices.ContainsFunc(r.manifest.Files, func(f file) bool { return f.Name == name }) {
			f := file{Name: name, Sum: listed.Sum}
			for at := int64(0); at < listed.Size; at += extentBytes {
				f.Extents = append(f.Extents, extent{Size: min(extentBytes, listed.Size-at)})
			}
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b file) int { return cmp.Compare(a.Name, b.Name) })
	return files
}

func (r *fileReading) copyFile(to io.Writer, f file) error {
	var seen transfer.File
	lacks := false
	for _, e := range f.Extents {
		data, whole, err := r.extent(f.Name, seen.Size, e)
		if err = cmp.Or(r.ctx.Err(), err); err == nil {
			_, err = io.MultiWriter(&seen, to).Write(data)
		}
		if err != nil {
			return err
		}
		lacks = lacks || !whole
	}
	if lacks {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.lacking = append(r.lacking, f.Name)
	} else if seen.Sum != f.Sum {
		return disk.Corruptf("the file %q of %s in %s fails its checksum", f.Name, r.name, r.Vault)
	}
	return nil
}

// extent gives the bytes at an offset of a file. They are whole unless no copy has some of them, and the file may go without those.
func (r *fileReading) extent(name string, offset int64, e extent) (data []byte, whole bool, err error) {
	if e.lost() || e.Name == "" {
		err = disk.Corruptf("%s lacks part of %s", r.Vault, name)
	} else if data, err = r.getExtent(e); err == nil || r.ctx.Err() != nil {
		return data, true, err
	}
	listed, known := r.listed()[name]
	if !known {
		return nil, false, err
	}
	if data = r.Spares.extent(name, offset, e); data != nil {
		return data, true, nil
	}
	switch data, whole = r.Spares.pieces(&listed, offset, e.Size); {
	case whole:
		return data, true, nil
	case !damaged(err):
		return nil, false, err
	case r.Spares.Unanswered() != nil:
		return nil, false, r.Spares.Unanswered()
	case data != nil && listed.MayWait() && (e.lost() || r.MayLack):
		return data, false, nil
	}
	return nil, false, err
}
