package cli

import (
	"context"

	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/sites"
)

type retireOutpostCommand struct {
	Name      string `arg:"" help:"Such as ceres."`
	ForwardTo string `xor:"way" required:"" placeholder:"ACCOUNT" help:"Gets the money of every account that was not closed before."`
	Unjoined  bool   `xor:"way" required:"" help:"Turn away an outpost that was added and has not joined."`
	Wait      bool   `help:"Return only once it has retired."`
	consent
	timeoutFlag
}

func (*retireOutpostCommand) Help() string {
	return `The outpost announces that it is leaving, and the others stop paying it. Once every payment to it is final, it frees all holds and closes every account, frozen or not. Each payment has the account's number and name in its memo, and dated credits keep their dates. Keep it running until 'meridian status' says that it has retired. Then run this again, which takes it out of the admin folder, and stops it if 'up' runs it. If the outpost requires two people, add your own --token-file.

Examples:
	meridian outpost retire ceres --forward-to earth-1:900
	meridian outpost retire vesta --unjoined`
}

func (c *retireOutpostCommand) Run(ctx context.Context, env *Env) error {
	retire := sites.Retire{Name: c.Name, ForwardTo: c.ForwardTo, Unjoined: c.Unjoined, Agreed: c.Yes, Wait: c.Wait}
	if env.tokenGiven && !c.Unjoined {
		var err error
		if retire.Token, err = folder.ReadToken(env.TokenFile); err != nil {
			return err
		}
		env.tokenGiven = false
	}
	return withAdmin(ctx, env, func(f *admin.Folder) (*sites.Result, error) { return retire.Run(ctx, c.person(env), f) }, writeSite)
}
