package folder

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger/roster"
)

// newcomersFile has the sites of the outposts that have joined or moved. It is outside the data, so that a restore forgets none.
const newcomersFile = "known-outposts"

// Newcomers gives what SaveNewcomers was last given.
func (r *Replica) Newcomers() ([]roster.Site, error) { return r.readSites(newcomersFile) }

func (r *Replica) readSites(name string) (sites []roster.Site, _ error) {
	content, err := disk.ReadFile(vfs.Default, filepath.Join(r.Dir, name), version)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &sites)
	}
	return sites, err
}

// SaveNewcomers keeps those sites for the replica's next start.
func (r *Replica) SaveNewcomers(sites []roster.Site) error { return r.saveJSON(newcomersFile, sites) }

func (r *Replica) saveJSON(name string, value any) error {
	path := filepath.Join(r.Dir, name)
	content, err := json.Marshal(value)
	if err == nil {
		err = disk.WriteFile(vfs.Default, path, version, content)
	}
	if err != nil {
		return err
	}
	return ownLike(path, r.Dir)
}
