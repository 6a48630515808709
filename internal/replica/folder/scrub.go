package folder

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

// settingsFiles are what a start reads, besides the openings and the data.
var settingsFiles = []string{secretsFile, NetworkFile, CAFile, CertFile}

// Edition is a text that changes whenever a file that a start needs is written, replaced or removed. It reads none of them.
func (r *Replica) Edition() string {
	var edition []byte
	for _, name := range append([]string{openingsFile}, settingsFiles...) {
		if info, err := os.Stat(filepath.Join(r.Dir, name)); err == nil {
			edition = fmt.Appendln(edition, name, info.Size(), info.Mode(), info.ModTime().UnixNano())
		}
	}
	return string(edition)
}

// Scrub checks the files that a start needs and that no peer can repair, as they would be read after a power cut.
// It mends the data's mark. Its error says why the replica could not start again.
func (r *Replica) Scrub() error {
	for _, name := range ownerFiles {
		if path := filepath.Join(r.DataDir, name); hasData(vfs.Default, r.DataDir) && checkSealed(path) != nil {
			if err := r.remark(path); err != nil {
				return err
			}
		}
	}
	if err := checkSealed(filepath.Join(r.Dir, openingsFile)); err != nil {
		return explainOpenings(err)
	}
	for _, name := range settingsFiles {
		if err := checkAsCached(filepath.Join(r.Dir, name)); err != nil {
			return err
		}
	}
	return r.rereadSecrets()
}

// rereadSecrets takes up the keys of a rotation that were copied into the folder, and refuses any other change of them.
func (r *Replica) rereadSecrets() error {
	r.installing.Lock()
	defer r.installing.Unlock()
	next, err := loadSettings(r.Dir)
	if err != nil {
		return err
	}
	same := next.Name() == r.Name() && next.secrets.TokenKey == r.secrets.TokenKey && next.Keys.View().Held >= r.Keys.View().Held &&
		(next.secrets.Keys != nil || r.secrets.Keys == nil)
	for id, was := range r.secrets.LinkKeys {
		if now, listed := next.secrets.LinkKeys[id]; listed && now != was {
			same = false
		}
	}
	if !same {
		return fmt.Errorf("%s is not what the replica started with", filepath.Join(r.Dir, secretsFile))
	}
	if next.secrets.Keys == nil {
		return nil
	}
	return r.Keys.Take(next.secrets.Keys)
}

// remark writes one copy of the mark again, unless another's data may have been put in the folder meanwhile.
func (r *Replica) remark(path string) error {
	if marks, err := r.checkMark(r.DataDir); err != nil {
		return err
	} else if marks == 0 {
		return fmt.Errorf("%s names no owner; restart the replica before its machine next boots", r.DataDir)
	}
	return r.owner().write(path)
}

// checkSealed checks a file that disk.WriteFile wrote.
func checkSealed(path string) error {
	s := disk.Scrubber{FS: vfs.Default, Pace: 1, List: func() []disk.Written { return []disk.Written{disk.WrittenWhole(path)} }}
	return s.Step()
}

// checkAsCached compares the disk's copy of a file that has no checksum with the page cache's.
func checkAsCached(path string) error {
	cached, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var stored bytes.Buffer
	if err = disk.CopyUncached(&stored, vfs.Default, path, 0, int64(len(cached))); err == nil && !bytes.Equal(stored.Bytes(), cached) {
		err = disk.Corruptf("the disk no longer holds what was written to %s", path)
	}
	if now, _ := os.ReadFile(path); err != nil && now != nil && !bytes.Equal(now, cached) {
		return nil // it was being replaced, and the next scrub checks the new one
	}
	return err
}
