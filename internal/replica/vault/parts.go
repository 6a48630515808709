package vault

import (
	"cmp"
	"slices"

	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// ReadPart calls done with what the vault has of part of a lineage's file, or with nil. The bytes may be from another
// replica's file of that name, so the caller must check them.
func (k *Keeper) ReadPart(lineage uint64, p transfer.Part, done func([]byte)) {
	k.uploader.loop.Post(func() { // which holds an extent at a time, as this does
		data, err := k.readPart(lineage, p)
		if err != nil {
			k.parts = nil
		}
		if err != nil && err.Error() != k.unread {
			k.Log.Warn("the vault can't give part of a file", "file", p.Name, "err", err)
		}
		if k.unread = ""; err != nil {
			k.unread = err.Error()
		}
		done(data)
	})
}

func (k *Keeper) readPart(lineage uint64, p transfer.Part) ([]byte, error) {
	if k.parts == nil || k.parts.lineage != lineage {
		v, err := k.open()
		if err != nil {
			return nil, err
		}
		k.parts = v.Parts(lineage)
	}
	// What it has kept is let go once nobody asks.
	k.asked++
	asked := k.asked
	k.uploader.loop.After(k.Options.Round, func() {
		if k.asked == asked {
			k.parts = nil
		}
	})
	return k.parts.read(p)
}

// partReader is the Keeper's state for ReadPart. It belongs to the uploader's loop.
type partReader struct {
	parts *Parts
	asked uint64
	// unread is the last failure, which is not logged again.
	unread string
}

// Parts reads parts of files from a vault's snapshots. It is quickest for one part after another.
type Parts struct {
	vault   *Vault
	lineage uint64
	// files is of the snapshot that had the last part, and data is the last extent that was read.
	files *finder
	last  extent
	data  []byte
}

// Parts begins to read for a lineage. A restored one has no snapshot at first, so the others' are read too.
func (v *Vault) Parts(lineage uint64) *Parts { return &Parts{vault: v, lineage: lineage} }

// Read gives nil if no snapshot has the part, or the vault fails.
func (ps *Parts) Read(p transfer.Part) []byte {
	data, _ := ps.read(p)
	return data
}

func (ps *Parts) read(p transfer.Part) ([]byte, error) {
	data, failure := ps.readListed(p)
	if data != nil || failure != nil && !damaged(failure) {
		return data, failure
	}
	names, err := list(ps.vault, snapshotShelf, "", "", parseSnapshotName)
	own := func(n SnapshotName) (is int) {
		if n.Lineage == ps.lineage {
			is = 1
		}
		return is
	}
	slices.SortStableFunc(names, func(a, b SnapshotName) int { return cmp.Or(own(b)-own(a), cmp.Compare(b.Index, a.Index)) })
	for _, name := range names {
		var m *manifest
		if m, err = ps.vault.getManifest(name); err == nil {
			ps.files = &finder{vault: ps.vault, manifest: m}
			data, err = ps.readListed(p)
		}
		if failure = cmp.Or(failure, err); data != nil || err != nil && !damaged(err) {
			return data, err
		}
	}
	return nil, cmp.Or(failure, err)
}

func (ps *Parts) readListed(p transfer.Part) (part []byte, err error) {
	if ps.files == nil {
		return nil, nil
	}
	f, err := ps.files.find(p.Name)
	if err != nil {
		return nil, err
	}
	from, end, at := p.Offset, p.Offset+p.Size, int64(0)
	for _, e := range f.Extents {
		if at < end && at+e.Size > from {
			if e.lost() {
				return nil, nil
			} else if e != ps.last {
				ps.last = extent{}
				if ps.data, err = ps.vault.getExtent(e); err != nil {
					return nil, err
				}
				ps.last = e
			}
			part = append(part, ps.data[max(from-at, 0):min(end-at, e.Size)]...)
		}
		at += e.Size
	}
	if !p.Fits(part) {
		return nil, nil
	}
	return part, nil
}
