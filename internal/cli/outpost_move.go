package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/sites"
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
	Revoke     []string `placeholder:"ID" help:"As for 'backup restore'."`
	consent
	timeoutFlag
}

func (*moveOutpostCommand) Help() string {
	return `Gives the outpost one short link to a survivor in place of its old ones, writes its folders beside the admin folder, and restores it there with new keys. It keeps a link that is another outpost's only path. It first checks the copies, waits for anything that is still on its way from there, and refuses if the outpost is still heard or still writes to its vault. It uses the old vault and every copy that you name, and the other outposts give back all that they received. If the outpost named buildings, give --buildings with its new addresses. In a network that 'up' runs, it starts the outpost too. Afterwards the outpost can stay, or leave with 'meridian outpost retire'. If the command is cut off, run it again.

Examples:
	meridian outpost move ceres --beside earth-1
	meridian outpost move ceres --beside earth-1 --discard vault --vault /mnt/vault-ceres --replica c1:7400,c1:7401,c1:7402`
}

func (c *moveOutpostCommand) Run(ctx context.Context, env *Env) error {
	move := sites.Move{
		Name: c.Name, Beside: c.Beside, Delay: time.Duration(c.Delay), Rate: c.Rate, Site: c.site(),
		Copies: c.Copies, Discard: c.Discard, Revoke: c.Revoke, KeepTokens: c.KeepTokens,
	}
	return withOutpost(ctx, env, c.Name, func(o *admin.Outpost) (*sites.Result, error) { return move.Run(ctx, c.person(env), o) }, writeSite)
}

func writeMovedKeys(w io.Writer, outpost string, k *sites.MovedKeys) {
	switch {
	case k.Postponed:
		fmt.Fprintf(w, "It keeps the old site's keys for now, since a neighbour on the previous release could not otherwise tell that site to stop. Once it serves, run `meridian keys rotate %s --now`.\n", outpost)
	case k.Ended:
		fmt.Fprintf(w, "Its earlier keys have ended, and it uses generation %d.\n", k.Generation)
		writeClientCA(w, outpost, k.ClientCA)
	default:
		fmt.Fprintf(w, "It uses generation %d of its keys. If a disk of the old site may be in other hands, run `meridian keys rotate %s --now`, since that disk can copy the tokens that were kept.\n", k.Generation, outpost)
	}
}
