package vault

import (
	"slices"

	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// ReadPart calls done with what the vault has of part of a lineage's file, or with nil. The bytes may be from another
// replica's file of that name, so the caller must check them.
func (k *Keeper) ReadPart(lineage uint64, p transfer.Part, done func([]byte)) {
	k.uploader.loop.Post(func() { // which holds an extent at a time, as this does
		var data []byte
		v, err := k.open()
		if err == nil {
			data, err = v.readPart(lineage, p)
		}
		if err != nil {
			k.Log.Warn("the vault can't help to mend a file", "file", p.Name, "err", err)
		}
		done(data)
	})
}

// readPart reads from the newest snapshot that has the part whole.
func (v *Vault) readPart(lineage uint64, p transfer.Part) ([]byte, error) {
	names, err := v.listSnapshots(lineage)
	for _, name := range names {
		var m *manifest
		if m, err = v.getManifest(name); err != nil {
			continue
		}
		i := slices.IndexFunc(m.Files, func(f file) bool { return f.Name == p.Name && f.size() >= p.Offset+p.Size })
		if i < 0 {
			continue
		}
		var data []byte
		if data, err = v.readRange(m.Files[i], p.Offset, p.Offset+p.Size); err == nil {
			return data, nil
		}
	}
	return nil, err
}

func (v *Vault) readRange(f file, from, end int64) (part []byte, _ error) {
	var at int64
	for _, e := range f.Extents {
		if at < end && at+e.Size > from {
			data, err := v.getExtent(e)
			if err != nil {
				return nil, err
			}
			part = append(part, data[max(from-at, 0):min(end-at, e.Size)]...)
		}
		at += e.Size
	}
	return part, nil
}
