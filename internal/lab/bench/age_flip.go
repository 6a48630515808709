package bench

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// timeFlip does nothing on a bounded disk, which the first block may have left.
func (a *ageing) timeFlip() error {
	if a.network.Outposts[0].Disk > 0 {
		return nil
	}
	return a.recover("flip", func() error { return flipFirstBlock(a.victim.DataDir()) })
}

// flipFirstBlock flips a bit in the first block of a stopped replica's history. A read of that block then finds the damage,
// so the time to mend it is measured without the days that the scrub may take to come by.
func flipFirstBlock(dataDir string) error {
	const offset = 100
	paths, err := filepath.Glob(filepath.Join(dataDir, "state-*", "streams", "stream-00-000000"))
	if len(paths) != 1 {
		return cmp.Or(err, fmt.Errorf("%s has %d first segments", dataDir, len(paths)))
	}
	f, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], offset); err == nil {
		_, err = f.WriteAt([]byte{b[0] ^ 1}, offset)
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// filesIn lists the segments, tables and other files of a replica's ledger.
func filesIn(dataDir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dataDir, "state-*", "*", "*"))
	return paths
}

// bytesIn adds up the files of a stopped replica's ledger. Those that it has yet to fetch are empty.
func bytesIn(dataDir string) (total int64) {
	for _, path := range filesIn(dataDir) {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}
