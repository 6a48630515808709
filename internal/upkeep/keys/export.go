package keys

import (
	"context"
	"path/filepath"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
)

// Exported describes an outpost's own admin folder.
type Exported struct {
	Outpost string `json:"outpost"`
	Dir     string `json:"dir"`
	// NewCA is a file that the outpost's clients need before that folder makes a certificate, if there is one.
	NewCA string `json:"new_ca,omitempty"`
}

// Export writes an admin folder that has only one outpost's secrets.
func Export(ctx context.Context, f *admin.Folder, home entry.Outpost, out string) (*Exported, error) {
	if err := f.FollowKeys(ctx, home); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(out)
	if err == nil {
		err = f.Admin.Export(dir, home)
	}
	if err != nil {
		return nil, err
	}
	result := &Exported{Outpost: f.Network.Name(home), Dir: dir}
	if f.Admin.ClientsNeedNewCA() {
		result.NewCA = filepath.Join(dir, folder.CAFile)
	}
	return result, nil
}
