package backup

import (
	"context"
	"errors"
	"time"

	"meridian.example/meridian/internal/replica/folder"
)

// Verified describes a backup that is whole.
type Verified struct {
	Backup  string    `json:"backup"`
	Network string    `json:"network"`
	Outpost string    `json:"outpost"`
	MadeAt  time.Time `json:"made_at"`
	Index   uint64    `json:"index"`
	Term    uint64    `json:"term"`
	// Replica is the one that it was found to fit, if any was given.
	Replica string `json:"replica,omitempty"`
}

// checkNetwork fails if dir holds a network, and the backup is not of it.
func checkNetwork(dir, path string, b *folder.Backup) error {
	admin, err := folder.LoadAdmin(dir)
	if errors.Is(err, folder.ErrNoNetwork) {
		return nil
	} else if err != nil {
		return err
	}
	return admin.CheckOwner(path, b)
}

// Verify reads all of a backup. The backup must be of r's outpost, or if r is nil, of any network whose folder dir is.
func Verify(ctx context.Context, path string, r *folder.Replica, dir string) (*Verified, error) {
	b, err := folder.VerifyBackup(ctx, path)
	if err != nil {
		return nil, err
	}
	result := &Verified{Backup: path, Network: b.NetworkID(), Outpost: b.Outpost, MadeAt: b.Made, Index: b.Index, Term: b.Term}
	if r != nil {
		result.Replica, err = r.Name(), r.CheckOwner(path, &b)
	} else {
		err = checkNetwork(dir, path, &b)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}
