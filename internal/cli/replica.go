package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/probe"
)

type replicaCommand struct {
	Add      addReplicaCommand    `cmd:"" help:"Give an outpost one more replica."`
	Remove   removeReplicaCommand `cmd:"" help:"Take a replica out of its outpost."`
	Replace  replaceCommand       `cmd:"" help:"Put an empty replica in the place of one, at a new address if need be."`
	Vouch    vouchCommand         `cmd:"" help:"Declare a waiting replica's disk current, when a peer or the vault is gone for good."`
	Takeover takeoverCommand      `cmd:"" help:"Have one building go on alone, when the other of two is lost."`
	Adopt    adoptCommand         `cmd:"" help:"Declare that data which an earlier release left is a replica's own."`
	Restart  restartCommand       `cmd:"" help:"Restart an outpost's replicas one by one, while payments flow."`
}

type vouchCommand struct {
	Replica string  `arg:"" optional:"" help:"Such as mars/2. With a replica's own folder as --dir, it is that replica."`
	Discard *string `enum:"vault" placeholder:"vault" help:"Go on even if the vault doesn't answer or is empty, and give up what only it has. Nothing is deleted."`
	consent
	timeoutFlag
}

func (*vouchCommand) Help() string {
	return `After a reboot, a replica can't tell its disk from an old copy of it, so it votes only once it has heard from all its peers or from a leader. If a peer is gone for good, this is your word that the disk is no copy. Vouch for each replica that 'meridian status' shows as waiting.

The vault is asked first. A vouch is refused if the vault has more than the disks, or gives no answer. If the vault is gone, add --discard vault. That also starts an outpost which waits only for its vault, and one replica is then enough.

A waiting replica can't tell whether a token has been revoked, so this needs the admin folder or the replica's own.

Examples:

	meridian replica vouch mars/2
	meridian replica vouch mars/2 --discard vault
	meridian replica vouch --dir /var/lib/meridian`
}

func (c *vouchCommand) client(ctx context.Context, env *Env) (*client.Client, error) {
	config, err := c.config(ctx, env)
	if err != nil {
		return nil, err
	}
	config.Pinned, config.MaxAttempts = true, 1
	return env.Open(config)
}

func (c *vouchCommand) config(ctx context.Context, env *Env) (config client.Config, err error) {
	if own, err := folder.Load(env.Dir); err == nil && !env.Remote() {
		if c.Replica != "" && c.Replica != own.Name() {
			return config, usagef("%s is the folder of %s, not of %s", env.Dir, own.Name(), c.Replica)
		}
		if err := env.useFolderRights(); err != nil {
			return config, err
		}
		config, err = probe.DirectConfig(own, token.Operator)
		config.Addresses = []string{own.Self().API}
		return config, err
	}
	if env.Remote() && (c.Replica != "" || len(env.API) > 1) || !env.Remote() && c.Replica == "" {
		return config, usagef("name one replica: either as in mars/2, or by its own folder as --dir")
	}
	if env.Remote() {
		return env.ClientConfig(ctx, "")
	}
	l, err := env.Lab()
	if err != nil {
		return config, err
	}
	r, err := admin.FindReplica(ctx, l, c.Replica)
	if err != nil {
		return config, err
	}
	config, err = env.ClientConfig(ctx, l.Network.Name(r.Home))
	config.Addresses = []string{r.API}
	return config, err
}

const vouchWarning = `%s says: %s.
Check that this is when it last ran: %s.
If its disk was put back from a copy or a snapshot of the machine, vouching for it
can lose payments that were acknowledged since that copy was made.
Is this the disk as the replica last left it?`

const unreadWarning = `The replicas were still reading %s of old payments and keys from the vault. Unless it
comes back, those are lost, and every request that needs them is turned away for good.
`

func (c *vouchCommand) Run(ctx context.Context, env *Env) error {
	target, err := c.client(ctx, env)
	if err != nil {
		return err
	}
	status, err := target.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	self := status.GetReplica()
	result := struct {
		Replica string `json:"replica"`
		Vouched bool   `json:"vouched"`
	}{Replica: fmt.Sprintf("%s/%d", status.GetLocation().GetOutpost(), self.GetNumber())}
	switch {
	case self.GetRole() == "rejoining":
		return fmt.Errorf("%s has no intact data to vouch for: it is %s", result.Replica, self.GetWhy())
	case self.GetRole() == roleWaiting || self.GetWhy() == replica.WaitsForVault || c.Discard != nil: // during an election, it gives that as its reason
		question := fmt.Sprintf(vouchWarning, result.Replica, self.GetWhy(), describeDisk(self))
		if c.Discard != nil && self.GetLackingBytes() > 0 && !slices.ContainsFunc(status.Replicas, (*api.ReplicaStatus).GetHoldsHistory) {
			question = fmt.Sprintf(unreadWarning, roughBytes(uint64(self.GetLackingBytes()))) + question
		}
		if err := c.confirm(ctx, env, question); err != nil {
			return err
		}
		if _, err := target.Vouch(ctx, &api.VouchRequest{DiscardVault: c.Discard != nil}); err != nil {
			return err
		}
		result.Vouched = true
	}
	return env.Print(result, func(w io.Writer) {
		switch {
		case self.GetRole() == roleWaiting:
			fmt.Fprintf(w, "%s now votes.\n", result.Replica)
		case result.Vouched:
			fmt.Fprintf(w, "%s no longer waits for its vault.\n", result.Replica)
		default:
			fmt.Fprintf(w, "%s is a %s and knows its disk to be current, so nothing was changed.\n", result.Replica, self.GetRole())
		}
	})
}
