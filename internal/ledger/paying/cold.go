package paying

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/streamstore"
)

// withoutColdFiles runs a decision that must read no cold file (R28), since a miss would close every replica at once.
// In the simulator such a read fails even where the bytes are present, and stops the program unless the command has a verdict for it.
func (ba *Applier) withoutColdFiles(decide func() error) error {
	store := ba.Streams.Store
	if !store.Strict() || ba.Format.Get() < formats.V8 || slices.ContainsFunc(ba.Recovery.Closings, remakes) {
		return decide()
	}
	store.RefuseCold(true)
	defer store.RefuseCold(false)
	err := decide()
	if errors.Is(err, streamstore.ErrRefused) {
		panic("a command has read a cold file that the leader gave no verdict on: " + err.Error())
	}
	return err
}

// remakes reports whether a closing had a last disk's tail made again. Only the stream says where covers lie among its entries.
func remakes(c closing.Closing) bool {
	return slices.ContainsFunc(c.Cuts, func(cut closing.Cut) bool { return cut.Remade != 0 })
}
