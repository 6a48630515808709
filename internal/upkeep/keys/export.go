package keys

import (
	"path/filepath"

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
func Export(o *admin.Outpost, out string) (*Exported, error) {
	dir, err := filepath.Abs(out)
	if err == nil {
		err = o.Admin.Export(dir, o.Home)
	}
	if err != nil {
		return nil, err
	}
	result := &Exported{Outpost: o.Network.Name(o.Home), Dir: dir}
	if o.Admin.ClientsNeedNewCA() {
		result.NewCA = filepath.Join(dir, filepath.Base(o.Admin.ClientCAPath(o.Home)))
	}
	return result, nil
}
