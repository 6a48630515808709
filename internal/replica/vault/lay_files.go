package vault

import (
	"bytes"
	"context"
	"errors"
	"io"

	"meridian.example/meridian/internal/replica/raftgroup"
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
	m, err := v.getManifest(names[0])
	if err != nil {
		return nil, err
	}
	r := &reading{ctx: ctx, vault: v, lineage: lineage, name: names[0]}
	var description bytes.Buffer
	if err := r.copyFile(&description, m.Files[0]); err != nil {
		return nil, err
	}
	if state, err = raftgroup.StateIn(description.Bytes()); err != nil {
		return nil, err
	}
	return state, v.eachFile(m, func(f file) error {
		out, err := create(f.Name)
		if out == nil || err != nil {
			return err
		}
		return errors.Join(r.copyFile(out, f), out.Close())
	})
}
