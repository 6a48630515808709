package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/backup"
)

type vaultCommand struct {
	Create createVaultCommand `cmd:"" help:"Make the vault and the archive that the network file names for an outpost."`
}

type createVaultCommand struct {
	Outpost string   `arg:"" optional:"" help:"Such as mars, if --dir is not a replica's own folder."`
	On      []string `placeholder:"MOUNT" sep:"none" help:"Let a new store be on this machine's own file system at that mount point, such as /. It is then lost with the machine."`
	Discard *string  `enum:"history" placeholder:"history" help:"Give up the old files that no replica and no store has, or that only a store which is being replaced has. The vault then lists them as lost. Nothing is deleted."`
}

func (*createVaultCommand) Help() string {
	return `A vault is a folder or an S3 bucket that has every command of its outpost within a second. Replicas never make one, since a share that is not mounted looks like an empty folder. Run this once, on one replica's machine, as the user that runs the replica. Running replicas begin to use it at once. If the vault is there already, nothing changes.

It also makes the outpost's archive, if the file names one. It refuses a new store while the outpost has old files only in the one that it replaces.

Examples:

	meridian vault create --dir /var/lib/meridian
	meridian vault create mars`
}

// create works from an admin folder or from a replica's own.
func (c *createVaultCommand) create(ctx context.Context, env *Env) (*backup.Vault, error) {
	order := backup.Stores{On: c.On, Discard: c.Discard != nil}
	l, err := env.adminLab()
	if errors.Is(err, folder.ErrNoNetwork) {
		r, err := folder.Load(env.Dir)
		if err != nil {
			return nil, err
		}
		if c.Outpost != "" && c.Outpost != r.Network.Name(r.Home) {
			return nil, usagef("%s is the folder of %s, not of a replica of %s", env.Dir, r.Name(), c.Outpost)
		}
		order.Root, order.Own, order.Reliance = filepath.Dir(r.Dir), []string{r.Dir, r.DataDir}, func() backup.Reliance { return backup.RelianceAt(ctx, r) }
		return order.Create(r.Network, r.Home)
	}
	if err != nil {
		return nil, err
	}
	if c.Outpost == "" {
		return nil, usagef("%s holds a whole network; name an outpost, such as %s", env.Dir, l.Network.Name(l.Network.First()))
	}
	home, err := l.Network.Outpost(c.Outpost)
	if err != nil {
		return nil, err
	}
	order.Root, order.Own, order.Reliance = l.Admin.Root(), []string{l.Admin.Dir}, func() backup.Reliance { return backup.RelianceIn(ctx, l, home) }
	return order.Create(l.Network, home)
}

func (c *createVaultCommand) Run(ctx context.Context, env *Env) error {
	result, err := c.create(ctx, env)
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		say := func(kind, place string, created bool) {
			if created {
				fmt.Fprintf(w, "Made the %s of %s at %s.\n", kind, result.Outpost, place)
			} else if place != "" {
				fmt.Fprintf(w, "%s is the %s of %s already.\n", place, kind, result.Outpost)
			}
		}
		say("vault", result.Vault, result.Created)
		say("archive", result.Archive, result.ArchiveCreated)
		if c.Discard != nil {
			fmt.Fprintln(w, "Once every replica runs this release, the vault's next snapshot lists as lost whatever no copy has of the old files. The requests that need that are turned away.")
		}
	})
}

// checkVaultsChosen fails if an outpost on machines of its own would have no vault, unless its file says so.
func checkVaultsChosen(n *network.Network) error {
	for _, o := range n.Outposts {
		if !n.Trial(&o) && o.Vault == "" {
			return fmt.Errorf(`%s has no vault, so losing its disks would lose payments; add a line such as vault = "/mnt/vault/%[1]s" to its [[outpost]], or else vault = "none"`, o.Name)
		}
	}
	return nil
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
