package cli

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

// This file turns --dir, --api, --token-file and --ca into clients.

// Remote reports whether --api names the one outpost that can be called.
func (env *Env) Remote() bool { return len(env.API) > 0 }

// Network is the network in --dir. With --api it has only what the API tells:
// the id, the speed, the currency, and the outposts' names and API addresses.
func (env *Env) Network(ctx context.Context) (*network.Network, error) {
	if !env.Remote() {
		l, err := env.Lab()
		if err != nil {
			return nil, err
		}
		return l.Network, nil
	}
	location, err := env.locate(ctx)
	if err != nil {
		return nil, err
	}
	return withOutpostsOf(&network.Network{ID: location.Network, Speed: location.Speed, Genesis: location.Genesis.AsTime(), Currency: network.Currency(location.Currency)}, location), nil
}

// withOutpostsOf gives n, or a copy with the further outposts that a replica of that network has listed.
func withOutpostsOf(n *network.Network, location *api.Location) *network.Network {
	if location.GetNetwork() != n.ID || len(location.Outposts) <= len(n.Outposts) {
		return n
	}
	n = n.Clone()
	for _, site := range location.Outposts[len(n.Outposts):] {
		o := network.Outpost{Name: site.Name}
		for i, address := range site.Replicas {
			for i < len(site.Numbers) && len(o.Replicas)+1 < int(min(site.Numbers[i], network.MaxReplicas)) {
				o.Replicas = append(o.Replicas, network.Replica{Removed: true})
			}
			o.Replicas = append(o.Replicas, network.Replica{API: address})
		}
		n.Outposts = append(n.Outposts, o)
	}
	return n
}

// grownAt gives a function that asks an outpost for n as it is now. Others may join while a command runs, and an
// admin folder may be out of date. A feed is patient, and asks through any outage.
func grownAt(ctx context.Context, outpost *client.Client, n *network.Network, patient bool) func() (*network.Network, error) {
	return func() (*network.Network, error) {
		for {
			location, err := outpost.Locate(ctx, &api.LocateRequest{})
			if !patient || !client.Unsettled(err) || ctx.Err() != nil {
				return withOutpostsOf(n, location), err
			}
		}
	}
}

func (env *Env) locate(ctx context.Context) (*api.Location, error) {
	if env.location != nil {
		return env.location, nil
	}
	c, err := env.Client(ctx, "")
	if err != nil {
		return nil, err
	}
	env.location, err = c.Locate(ctx, &api.LocateRequest{})
	return env.location, err
}

// Client calls an outpost, and is closed when the command ends. The outpost ""
// is the one at --api, or else the network's first.
func (env *Env) Client(ctx context.Context, outpost string) (*client.Client, error) {
	config, err := env.ClientConfig(ctx, outpost)
	if err != nil {
		return nil, err
	}
	watched, trip := config, env.roundTripTo(outpostName(outpost, config))
	watched.OnAttempt = func(a client.Attempt) {
		env.inDoubt.CompareAndSwap(false, a.InDoubt())
		trip.note(a)
	}
	c, err := env.Open(watched)
	if err == nil {
		env.reportOutages(ctx, outpost, config)
	}
	return c, err
}

// Open makes a client that is closed when the command ends.
func (env *Env) Open(config client.Config) (*client.Client, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, usagef("%w", err)
	}
	env.clients = append(env.clients, c)
	return c, nil
}

// ClientConfig is what Client would use: the flags, and --dir for what they leave out.
func (env *Env) ClientConfig(ctx context.Context, outpost string) (config client.Config, err error) {
	if env.Remote() {
		config, err = env.remoteConfig(ctx, outpost)
	} else {
		config, err = env.folderConfig(outpost)
	}
	if err == nil && env.TokenFile != "" {
		config.Token, err = folder.ReadToken(env.TokenFile)
	}
	if err == nil && env.CA != "" {
		config.TLS, err = client.LoadCA(env.CA)
	}
	return config, err
}

func (env *Env) folderConfig(outpost string) (client.Config, error) {
	l, err := env.Lab()
	if err != nil {
		return client.Config{}, err
	}
	home := l.Network.First()
	if outpost != "" {
		if home, err = l.Network.Outpost(outpost); err != nil {
			return client.Config{}, usagef("%w", err)
		}
	}
	if err := l.Network.CheckActive(home); err != nil { // its addresses may be another outpost's by now
		return client.Config{}, err
	}
	return l.ClientConfig(home)
}

func (env *Env) remoteConfig(ctx context.Context, outpost string) (config client.Config, err error) {
	if outpost != "" {
		location, err := env.locate(ctx)
		if err != nil {
			return config, err
		}
		if location.Outpost != outpost {
			return config, &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonWrongOutpost,
				Message: fmt.Sprintf("%s is a replica of %s, and this needs one of %s, with a token from there", env.API[0], location.Outpost, outpost)}
		}
	}
	// The folder's token goes only to addresses that the folder itself lists.
	if l, err := lab.Attach(env.Dir); err == nil {
		for i := range l.Network.Outposts {
			own, err := l.ClientConfig(entry.Outpost(i))
			foreign := func(address string) bool { return !slices.Contains(own.Addresses, bareAddress(address)) }
			if err == nil && !slices.ContainsFunc(env.API, foreign) {
				config = own
			}
		}
	}
	if config.Token == "" && env.TokenFile == "" {
		return config, usagef("--api needs --token-file, since %s is not a replica of a network in %s", env.API[0], env.Dir)
	}
	config.Addresses = env.API
	return config, nil
}

// bareAddress is the host and port of an address. One that is malformed is left for the client to refuse.
func bareAddress(address string) string {
	if e, err := rpc.ParseEndpoint(address); err == nil {
		return e.Address
	}
	return address
}

func (env *Env) close() {
	for _, stop := range env.probes {
		stop()
	}
	env.probing.Wait()
	for _, c := range env.clients {
		c.Close()
	}
}
