package probe

import (
	"path/filepath"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/replica/folder"
)

// DirectConfig reaches a replica's outpost with a token from the replica's own key, as its folder has no operator's.
func DirectConfig(r *folder.Replica, role token.Role) (config client.Config, err error) {
	if config.Token, err = r.DirectToken(role); err != nil {
		return config, err
	}
	for _, peer := range r.Outpost().Present() {
		config.Addresses = append(config.Addresses, peer.API)
	}
	config.TLS, err = client.LoadCA(filepath.Join(r.Dir, folder.CAFile))
	return config, err
}
