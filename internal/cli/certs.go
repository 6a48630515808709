package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

type certsCommand struct {
	Renew renewCommand `cmd:"" help:"Make new certificates and operators' tokens."`
}

type renewCommand struct{}

func (*renewCommand) Help() string {
	return `Writes a new tls.pem into each process's folder beside the admin folder, and a new operator's token for each outpost into the admin folder. For a process on another machine, copy its tls.pem over the one there. It takes effect at the next handshake, with no restart. A replica's folder also gets its secrets.toml again, to copy if the one there lacks a link's key. Old certificates and tokens stay good until they expire, so this ends no leak: 'meridian token revoke' and 'meridian keys rotate' do.

Example:

	meridian certs renew --dir folders/admin`
}

type renewed struct {
	Name string `json:"name"`
	File string `json:"file"`
	// InUse says that a process on this machine runs from the folder, so nothing needs copying.
	InUse bool `json:"in_use"`
}

func (*renewCommand) Run(ctx context.Context, env *Env) error {
	l, err := env.adminLab()
	if err != nil {
		return err
	}
	unlock, err := lockAdmin(ctx, l)
	if err != nil {
		return err
	}
	defer unlock()
	l = l.Reread() // another command may have had the lock
	answers := askHomes(ctx, l, l.Admin.Held())
	if err := answers.followRotations(l); err != nil {
		return err
	}
	result := struct {
		Expires      time.Time `json:"expires_at"`
		Certificates []renewed `json:"certificates"`
		// Unchecked lists the outposts that could not be asked whether they have been restored, or have new keys.
		Unchecked []string `json:"unchecked,omitempty"`
	}{Expires: time.Now().Add(folder.CertificateLife).UTC().Truncate(time.Second)}
	renew := func(name, dir string, write func() error) error {
		result.Certificates = append(result.Certificates, renewed{name, filepath.Join(dir, folder.CertFile), folder.Holder(dir) != 0})
		return write()
	}
	for _, r := range l.Replicas() {
		if !l.Admin.Holds(r.Home) {
			continue
		}
		dir := folder.ReplicaDir(l.Dir(), l.Network, r.Home, r.Slot)
		if err := renew(r.Name, dir, func() error { return l.Admin.WriteKeys(dir, r.Home, r.Slot) }); err != nil {
			return err
		}
	}
	if dir := folder.EmulatorDir(l.Dir()); l.Network.Emulator != nil && l.Admin.Whole() {
		if err := renew("emulator", dir, func() error { return l.Admin.WriteEmulator(dir) }); err != nil {
			return err
		}
	}
	if err := l.Admin.RenewTokens(); err != nil {
		return err
	}
	result.Unchecked = followRestores(ctx, l)
	err = env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Renewed the certificates and the operators' tokens, until %s.\n", result.Expires.Format(time.DateOnly))
		fmt.Fprintln(w, "The old tokens stay good until they expire. `meridian token list` shows them, and `meridian token revoke` ends them.")
		if result.Unchecked != nil {
			fmt.Fprintf(w, "Could not ask %s. A new token won't work if its outpost was restored and the old file was older than that, or damaged; `meridian token revoke admin/OUTPOST.token` then writes one that does.\n",
				strings.Join(result.Unchecked, ", "))
			fmt.Fprintln(w, "If another admin folder has changed the keys of such an outpost, its files here are out of date. Renew them with that folder.")
		}
		rows := newTable(w)
		defer rows.Flush()
		for _, c := range result.Certificates {
			next := "copy it to that process's folder, if it runs elsewhere"
			if c.InUse {
				next = "in use"
			}
			fmt.Fprintf(rows, "  %s\t%s\t%s\n", c.Name, c.File, next)
		}
	})
	return errors.Join(err, answers.checkListed(l.Network))
}

// askLimit is how long an outpost gets to say whether it was restored, or which keys it uses. Most are out of reach from any one place.
const askLimit = 3 * time.Second

// followRotations tells the admin folder of the rotations that another has made, as far as any replica answers. It would otherwise issue keys that have ended.
// The caller must hold the folder's lock.
func followRotations(ctx context.Context, l *lab.Lab, homes ...entry.Outpost) error {
	return askHomes(ctx, l, homes).followRotations(l)
}

// homeStatus is a replica's status, which is nil if it gave none.
type homeStatus struct {
	home   entry.Outpost
	status *api.Status
}

type homeStatuses []homeStatus

func askHomes(ctx context.Context, l *lab.Lab, homes []entry.Outpost) homeStatuses {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	replicas := slices.DeleteFunc(l.Replicas(), func(r lab.Replica) bool { return !slices.Contains(homes, r.Home) })
	answers := make(homeStatuses, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		own := l.Reread() // asking may change how the folder signs, which only that outpost accepts
		asking.Go(func() { answers[i] = homeStatus{r.Home, askForKeys(ctx, own, r)} })
	}
	asking.Wait()
	return answers
}

func (answers homeStatuses) followRotations(l *lab.Lab) (err error) {
	for _, a := range answers {
		keys := a.status.GetKeys()
		err = errors.Join(err, l.Admin.FollowRotation(a.home, keyring.Generation(keys.GetGeneration()), keyring.Generation(keys.GetOldestTokens())))
	}
	return err
}

// checkListed fails if an outpost has a replica that the network file lacks, which a renewal has passed over. A replica with no majority may be behind the file.
func (answers homeStatuses) checkListed(n *network.Network) error {
	for _, a := range answers {
		if !a.status.GetHasMajority() {
			continue
		}
		_, settled := membersIn(a.status)
		if unlisted := settled &^ n.Outposts[a.home].Listed(); unlisted != 0 {
			return fmt.Errorf("%s got no certificate, since this admin folder's %s doesn't list it; copy the file from the admin folder that added it, and run this again",
				n.ReplicaName(a.home, unlisted.Last()), folder.NetworkFile)
		}
	}
	return nil
}

// followRestores renews each token again that a restore has ended, and names the outposts that it could not ask.
func followRestores(ctx context.Context, l *lab.Lab) (unchecked []string) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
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
				lives[home], err = adminLife(ctx, outpost)
			}
			errs[home] = err
		})
	}
	asking.Wait()
	for _, home := range l.Admin.Held() {
		if errs[home] != nil || renewIfEnded(l.Admin, home, lives[home]) != nil {
			unchecked = append(unchecked, l.Network.Name(home))
		}
	}
	return unchecked
}
