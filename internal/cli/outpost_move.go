package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup"
)

type moveOutpostCommand struct {
	Name   string   `arg:"" help:"The destroyed outpost, such as ceres."`
	Copies []string `arg:"" optional:"" help:"Backups, vaults and data folders that it has left behind. Name all that you have."`
	Beside string   `required:"" placeholder:"OTHER" help:"The survivor at whose site it is restored."`
	Delay  span     `default:"1s" placeholder:"D" help:"The delay of the new link between the two."`
	Rate   string   `default:"100Mbit/s" placeholder:"R" help:"Its rate."`
	siteFlags
	Discard    []string `placeholder:"COPY" sep:"none" help:"As for 'backup restore'. Give 'vault' if that was destroyed too."`
	KeepTokens bool     `help:"As for 'backup restore'."`
	consent
	timeoutFlag
}

func (*moveOutpostCommand) Help() string {
	return `Gives the outpost one short link to a survivor in place of its old ones, writes its folders beside the admin folder, and restores it there. It keeps a link that is another outpost's only path. It first waits for anything that is still on its way from there. It uses the vault and every copy that you name, and the other outposts give back all that they received. In a network that 'up' runs, it starts the outpost too. Afterwards the outpost can stay, or leave with 'meridian outpost retire'. If the command is cut off, run it again.

Examples:
	meridian outpost move ceres --beside earth-1
	meridian outpost move ceres --beside earth-1 --discard vault --vault /mnt/vault-ceres --replica c1:7400,c1:7401,c1:7402`
}

const moveQuestion = `This gives up %s's site and its links, and starts it again beside %s, from %s.
%s has %d of its entries, and last heard from it at %s. Any later payment is lost, unless it is on its way, or a copy or another outpost has it.
If %[1]s is only dark, it has to stop when it is heard again, and all that it has accepted meanwhile is lost.
Move %[1]s?`

func (c *moveOutpostCommand) Run(ctx context.Context, env *Env) error {
	a, err := env.rosterAdmin(ctx)
	if err != nil {
		return err
	}
	defer a.unlock()
	home, err := a.outpost(c.Name)
	if err != nil {
		return err
	}
	if c.Name == c.Beside || !a.Admin.Whole() {
		return usagef("a move needs the network's admin folder, and another outpost as --beside")
	}
	beside, roster, err := a.catchUp(ctx, c.Beside)
	switch {
	case err != nil:
		return err
	case int(home) >= len(roster.Members) || !a.Network.Active().Has(home):
		return usagef("%s is not in the roster at %s, or has retired", c.Name, c.Beside)
	}
	result := rosterResult{Outpost: c.Name, membershipReport: newMembershipReport(roster.Members[home].Membership)}
	switch moved, runs := a.Network.Outposts[home].Edition != 0 && slices.Contains(a.Network.Neighbours(home), beside), a.hasMajority(ctx, home); {
	case runs && !moved:
		return fmt.Errorf("%s is running with a majority, so it needs no move", c.Name)
	case !runs:
		if result.Restore, err = c.move(ctx, env, a, home, beside); err != nil {
			return err
		}
		result.Folders = a.toCopy(home)
	}
	if err := a.StartOutpost(ctx, home); err != nil {
		return err
	}
	return env.Print(result, result.write)
}

func (a *rosterAdmin) hasMajority(ctx context.Context, home entry.Outpost) bool {
	return slices.ContainsFunc(a.ReplicasAt(home), func(r lab.Replica) bool { return askForKeys(ctx, a.Lab, r).GetHasMajority() })
}

// move asks, gives the outpost its new site, and restores it there.
func (c *moveOutpostCommand) move(ctx context.Context, env *Env, a *rosterAdmin, home, beside entry.Outpost) (*restoreReport, error) {
	n := a.Network.Clone()
	n.Links = slices.DeleteFunc(n.Links, func(l network.Link) bool { return l.From == home || l.To == home })
	if err := cmp.Or(addChannel(n, home, beside, time.Duration(c.Delay), c.Rate), c.apply(&n.Outposts[home])); err != nil {
		return nil, err
	}
	for _, l := range a.Network.Links {
		if n.LightTime(l.From, l.To) == network.Unreachable {
			n.Links = append(n.Links, l)
			env.notef("The new site must take over the link %s, since there is no other path.", n.FormatLink(l.ID()))
		}
	}
	if has, had := len(n.Outposts[home].Replicas), len(a.Network.Outposts[home].Replicas); has < had {
		return nil, usagef("give --replica %d times, since %s has that many; `meridian replica remove` can shrink it afterwards", had, c.Name)
	}
	// Anywhere else, a share that is not mounted looks the same, so only the operator can give the vault up.
	if _, missing, _ := a.FindVault(home); missing && a.Supervised() && !slices.Contains(c.Discard, folder.VaultName) {
		c.Discard = append(c.Discard, folder.VaultName)
	}
	if err := c.giveUpSite(ctx, env, a, home, beside); err != nil {
		return nil, err
	}
	if err := a.publish(ctx, beside, n, home, func(at *client.Client, site *api.Site) (*api.Roster, error) {
		return at.MoveOutpost(ctx, &api.MoveOutpostRequest{Site: site})
	}); err != nil {
		return nil, err
	}
	if err := a.Admin.WriteOutpost(home); err != nil {
		return nil, err
	}
	return c.restore(ctx, env, a, home)
}

// giveUpSite asks, and returns once the old links have nothing more to bring.
func (c *moveOutpostCommand) giveUpSite(ctx context.Context, env *Env, a *rosterAdmin, home, beside entry.Outpost) error {
	survivor, err := env.Client(ctx, c.Beside)
	if err != nil {
		return err
	}
	site := oldSite{survivor, a.Network, home, beside}
	news, err := site.news(ctx)
	if err != nil {
		return err
	}
	source := "what the other outposts hold"
	if a.Network.Outposts[home].HasVault() && !slices.Contains(c.Discard, folder.VaultName) {
		source = "its vault"
	}
	if err := c.confirm(ctx, env, fmt.Sprintf(moveQuestion, c.Name, c.Beside, source, c.Beside, news.held, words.Time(news.sent))); err != nil {
		return err
	}
	if err := a.StopOutpost(home); err != nil {
		return err
	}
	return site.awaitSilence(ctx, env)
}

// restore gives the first replica the best of all copies. The others must start empty, so any data that they have is read too, and then set aside.
func (c *moveOutpostCommand) restore(ctx context.Context, env *Env, a *rosterAdmin, home entry.Outpost) (*restoreReport, error) {
	replicas := a.ReplicasAt(home)
	restore := restoreBackupCommand{Copies: c.Copies, FromPeers: true, Discard: c.Discard, KeepTokens: c.KeepTokens, consent: consent{Yes: true}}
	for _, r := range replicas[1:] {
		if !raftgroup.Vacant(vfs.Default, r.DataDir()) {
			restore.Copies = append(restore.Copies, r.DataDir())
		}
	}
	first, err := folder.Load(replicas[0].Dir)
	if err != nil {
		return nil, err
	}
	report, err := restore.restore(ctx, env, first)
	for i := 1; i < len(replicas) && err == nil; i++ {
		_, err = folder.SetAside(replicas[i].DataDir())
	}
	if err == nil && a.Supervised() {
		err = a.EnsureVault(ctx, home)
	}
	return report, err
}
