package keys

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Renewed is the outcome of a renewal.
type Renewed struct {
	Expires      time.Time     `json:"expires_at"`
	Certificates []Certificate `json:"certificates"`
	// Unchecked lists the outposts that could not be asked whether they have been restored, or have new keys.
	Unchecked []string `json:"unchecked,omitempty"`
	// Unlisted names a replica that got no certificate, since the network file lacks it.
	Unlisted error `json:"-"`
}

// Certificate is a file that a renewal has written for one process.
type Certificate struct {
	Name string `json:"name"`
	File string `json:"file"`
	// InUse says that a process on this machine runs from the folder, so nothing needs copying.
	InUse bool `json:"in_use"`
}

// Renew writes a new certificate into each process's folder beside the admin folder, and new operators' tokens.
func Renew(ctx context.Context, f *admin.Folder) (*Renewed, error) {
	l, answers := f.Lab, f.Ask(ctx, f.Admin.Held()...)
	if err := f.FollowRotations(answers); err != nil {
		return nil, err
	}
	result := &Renewed{Expires: time.Now().Add(folder.CertificateLife).UTC().Truncate(time.Second), Unlisted: answers.CheckListed(l.Network)}
	renew := func(name, dir string, write func() error) error {
		result.Certificates = append(result.Certificates, Certificate{name, filepath.Join(dir, folder.CertFile), folder.Holder(dir) != 0})
		return write()
	}
	for _, r := range l.Replicas() {
		if !l.Admin.Holds(r.Home) {
			continue
		}
		dir := folder.ReplicaDir(l.Dir(), l.Network, r.Home, r.Slot)
		if err := renew(r.Name, dir, func() error { return l.Admin.WriteKeys(dir, r.Home, r.Slot) }); err != nil {
			return nil, err
		}
	}
	if dir := folder.EmulatorDir(l.Dir()); l.Network.Emulator != nil && l.Admin.Whole() {
		if err := renew("emulator", dir, func() error { return l.Admin.WriteEmulator(dir) }); err != nil {
			return nil, err
		}
	}
	for _, home := range l.Admin.Held() {
		if err := l.Admin.WriteClientCA(home); err != nil {
			return nil, err
		}
	}
	if err := l.Admin.RenewTokens(); err != nil {
		return nil, err
	}
	result.Unchecked = followRestores(ctx, l)
	return result, nil
}

// followRestores renews each token again that a restore has ended, and names the outposts that it could not ask.
func followRestores(ctx context.Context, l *lab.Lab) (unchecked []string) {
	probe.AwaitNames(ctx, l, l.Admin.Held()...)
	ctx, cancel := context.WithTimeout(ctx, probe.Timeout)
	defer cancel()
	lives, errs := make([]entry.Incarnation, len(l.Network.Outposts)), make([]error, len(l.Network.Outposts))
	var asking sync.WaitGroup
	for _, home := range l.Admin.Held() {
		asking.Go(func() {
			config, err := l.ClientConfig(home)
			var outpost *client.Client
			if err == nil {
				outpost, err = client.New(config)
			}
			if err == nil {
				defer outpost.Close()
				lives[home], err = admin.Life(ctx, outpost)
			}
			errs[home] = err
		})
	}
	asking.Wait()
	for _, home := range l.Admin.Held() {
		if errs[home] != nil || admin.RenewIfEnded(l.Admin, home, lives[home]) != nil {
			unchecked = append(unchecked, l.Network.Name(home))
		}
	}
	return unchecked
}
