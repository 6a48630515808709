package cli

import (
	"context"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/bench"
)

type holdersCommand struct {
	loadFlags
	Holders int  `placeholder:"10000" help:"Holders who wait for news, each with a token and a connection."`
	TLS     bool `name:"tls" help:"Serve the API with TLS, and so on every interface."`
}

func (c *holdersCommand) Run(ctx context.Context, env *Env) error {
	if most := entry.MaxAccountNumber / 2; c.Holders < 0 || c.Holders > most {
		return usagef("--holders must be from 1 to %d", most)
	}
	return c.measure(ctx, env, c.options, func(ctx context.Context, o bench.Options) (*bench.Report, error) {
		return bench.Holders(ctx, o, c.Holders, c.TLS)
	})
}
