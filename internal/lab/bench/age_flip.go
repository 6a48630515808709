package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// flipOldKeys flips a bit at the end of a stopped replica's oldest large table of keys. A start reads that, so the
// time to mend it is measured without the days that the scrub may take to come by.
func flipOldKeys(dataDir string) error {
	const large = 16 << 20
	paths, err := filepath.Glob(filepath.Join(dataDir, "state-*", "keys", "*.keys"))
	if err != nil {
		return err
	}
	var oldest string
	var info os.FileInfo
	for _, path := range paths {
		if i, err := os.Stat(path); err == nil && i.Size() > large && (info == nil || i.ModTime().Before(info.ModTime())) {
			oldest, info = path, i
		}
	}
	if info == nil {
		return fmt.Errorf("%s has no large table of keys to damage; choose larger sizes", dataDir)
	}
	f, err := os.OpenFile(oldest, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var last [1]byte
	if _, err = f.ReadAt(last[:], info.Size()-1); err == nil {
		_, err = f.WriteAt([]byte{last[0] ^ 1}, info.Size()-1)
	}
	return errors.Join(err, f.Sync(), f.Close())
}
