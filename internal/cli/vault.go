package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/backup"
)

type vaultCommand struct {
	Create createVaultCommand `cmd:"" help:"Make the vault that the network file names for an outpost."`
}

type createVaultCommand struct {
	Outpost string `arg:"" optional:"" help:"Such as mars, if --dir is not a replica's own folder."`
}

func (*createVaultCommand) Help() string {
	return `A vault is a folder or an S3 bucket that has every command of its outpost within a second. Replicas never make one, since a share that is not mounted looks like an empty folder. Run this once, on one replica's machine, as the user that runs the replica. Running replicas begin to use it at once. If the vault is there already, nothing changes.

Examples:

	meridian vault create --dir /var/lib/meridian
	meridian vault create mars`
}

// find gives the outpost, its network, and the folder that a relative vault is in.
func (c *createVaultCommand) find(env *Env) (root string, n *network.Network, home entry.Outpost, err error) {
	l, err := env.adminLab()
	if errors.Is(err, folder.ErrNoNetwork) {
		r, err := folder.Load(env.Dir)
		if err != nil {
			return "", nil, 0, err
		}
		if c.Outpost != "" && c.Outpost != r.Network.Name(r.Home) {
			err = usagef("%s is the folder of %s, not of a replica of %s", env.Dir, r.Name(), c.Outpost)
		}
		return filepath.Dir(r.Dir), r.Network, r.Home, err
	}
	if err != nil {
		return "", nil, 0, err
	}
	if c.Outpost == "" {
		return "", nil, 0, usagef("%s holds a whole network; name an outpost, such as %s", env.Dir, l.Network.Name(l.Network.First()))
	}
	home, err = l.Network.Outpost(c.Outpost)
	return l.Admin.Root(), l.Network, home, err
}

func (c *createVaultCommand) Run(env *Env) error {
	root, n, home, err := c.find(env)
	if err != nil {
		return err
	}
	result, err := backup.CreateVault(root, n, home)
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		if result.Created {
			fmt.Fprintf(w, "Made the vault of %s at %s.\n", result.Outpost, result.Vault)
		} else {
			fmt.Fprintf(w, "%s is the vault of %s already.\n", result.Vault, result.Outpost)
		}
	})
}

// vaultAdvice tells the founder of a production network what its vaults need.
func vaultAdvice(n *network.Network) (advice string) {
	var with, without []string
	for _, o := range n.Outposts {
		if o.HasVault() {
			with = append(with, o.Name)
		} else {
			without = append(without, o.Name)
		}
	}
	if len(with) > 0 {
		advice += fmt.Sprintf("\nRun `meridian vault create` once, with a replica's folder as --dir, at each of these outposts: %s.\n", strings.Join(with, ", "))
	}
	if len(without) > 0 {
		advice += fmt.Sprintf("\nThese outposts have no vault, so losing their disks loses payments: %s. See docs/vault.md.\n", strings.Join(without, ", "))
	}
	return advice
}
