package cli

import (
	"context"
	"time"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/sites"
)

type addOutpostCommand struct {
	Name     string   `arg:"" help:"Such as vesta. No outpost may ever have had it."`
	Link     []string `required:"" placeholder:"OTHER" help:"An outpost that it has a channel to. Repeat it for more."`
	Delay    []span   `required:"" placeholder:"D" help:"The light time, such as 20m. Give one for all links, or one for each."`
	Rate     []string `required:"" placeholder:"R" help:"Such as 2Mbit/s. Give one for all links, or one for each."`
	Replicas int      `default:"3" help:"How many replicas 'up' runs for it, unless --buildings says that."`
	siteFlags
	Wait bool `help:"Return only once it takes payments."`
	timeoutFlag
}

func (*addOutpostCommand) Help() string {
	return `Gives the outpost a slot, and writes its folders beside the admin folder. In a network that 'up' runs, it starts them too. No other outpost needs a file or a restart. The newcomer takes payments once every outpost has heard of it and it has caught up. If the command is cut off, run it again.

Examples:
	meridian outpost add vesta --link ceres --delay 9m --rate 2Mbit/s
	meridian outpost add vesta --link ceres --delay 9m --rate 2Mbit/s --buildings a,a,b,b
	meridian outpost add vesta --link ceres --delay 9m --rate 2Mbit/s --vault /mnt/vault --replica v1:7400,v1:7401,v1:7402`
}

func (c *addOutpostCommand) Run(ctx context.Context, env *Env) error {
	add := sites.Add{Name: c.Name, Link: c.Link, Rate: c.Rate, Size: c.Replicas, Site: c.site(), Wait: c.Wait}
	for _, delay := range c.Delay {
		add.Delay = append(add.Delay, time.Duration(delay))
	}
	return withAdmin(ctx, env, func(f *admin.Folder) (*sites.Result, error) { return add.Run(ctx, f) }, writeSite)
}
