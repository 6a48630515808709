package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/replica/folder"
)

// ownToken returns the claims of the token in --token-file, or nil if that flag was not given.
func (env *Env) ownToken(n *network.Network) (*token.Claims, error) {
	if env.TokenFile == "" {
		return nil, nil
	}
	return peekToken(n, env.TokenFile)
}

func peekToken(n *network.Network, path string) (*token.Claims, error) {
	text, err := folder.ReadToken(path)
	if err != nil {
		return nil, err
	}
	claims, err := token.Peek(n, text)
	if err != nil {
		return nil, &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonBadToken, Message: fmt.Sprintf("%s: %v; ask an operator for a token", path, err)}
	}
	return claims, nil
}

// usable names the outposts that will take this command's token.
func (env *Env) usable(ctx context.Context) ([]string, error) {
	n, err := env.Network(ctx)
	switch {
	case err != nil:
		return nil, err
	case env.Remote():
		return []string{env.location.Outpost}, nil
	case env.TokenFile == "":
		return env.heldOutposts()
	}
	claims, err := env.ownToken(n)
	if err != nil {
		return nil, err
	}
	return []string{n.Name(claims.Home)}, nil
}

// heldOutposts names those whose keys are in the admin folder.
func (env *Env) heldOutposts() (names []string, _ error) {
	l, err := env.Lab()
	if err != nil {
		return nil, err
	}
	for _, home := range l.Admin.Held() {
		if int(home) < l.Network.Founders() || l.Admin.HasToken(home) { // an `outpost add` that was cut off has left no token
			names = append(names, l.Network.Name(home))
		}
	}
	if names == nil {
		return nil, fmt.Errorf("%s has no token of an outpost that is in the network", l.Admin.Dir)
	}
	return names, nil
}

// ask calls the outpost that was chosen, or else the only one that can be
// called, or else the usual one. With none of the three, it asks for --at.
// The first outpost stands in for a usual one that has retired.
func (env *Env) ask(ctx context.Context, chosen, usual string) (*client.Client, string, error) {
	names, err := env.usable(ctx)
	switch {
	case err != nil:
		return nil, "", err
	case chosen != "":
	case len(names) == 1, env.hasRetired(ctx, usual):
		chosen = names[0]
	case usual != "":
		chosen = usual
	default:
		return nil, "", usagef("choose an outpost with --at: %s", strings.Join(names, ", "))
	}
	c, err := env.Client(ctx, chosen)
	return c, chosen, err
}

func (env *Env) hasRetired(ctx context.Context, name string) bool {
	n, err := env.Network(ctx)
	return err == nil && slices.ContainsFunc(n.Outposts, func(o network.Outpost) bool { return o.Name == name && o.Edition == network.Retired })
}

// home calls an account's home outpost, which alone can act on it.
func (env *Env) home(ctx context.Context, account string) (*client.Client, error) {
	n, id, err := env.account(ctx, account)
	if err != nil {
		return nil, err
	}
	names, err := env.usable(ctx)
	if err = cmp.Or(err, n.CheckActive(id.Home())); err != nil {
		return nil, err
	}
	home := n.Name(id.Home())
	if !slices.Contains(names, home) {
		return nil, &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonWrongOutpost,
			Message: fmt.Sprintf("only %s can act on %s, and this token is for %s; use an address and a token from %[1]s", home, account, names[0])}
	}
	return env.Client(ctx, home)
}

// askEach calls the outpost that was chosen, or else each that can be called, all at once, since some may be out of reach. It gives
// the answers that came, in the network's order, and the gravest error. If enough is set, it waits no longer once that is true of an answer.
func askEach[T any](ctx context.Context, env *Env, chosen string, call func(ctx context.Context, name string, outpost *client.Client) (T, error), enough func(T) bool) (answers []T, err error) {
	names := []string{chosen}
	if chosen == "" {
		if names, err = env.usable(ctx); err != nil {
			return nil, err
		}
	}
	outposts := make([]*client.Client, len(names))
	for i, name := range names {
		if outposts[i], err = env.Client(ctx, name); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all, errs := make([]T, len(names)), make([]error, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			if all[i], errs[i] = call(ctx, name, outposts[i]); errs[i] == nil && enough != nil && enough(all[i]) {
				cancel()
			}
		})
	}
	asking.Wait()
	for i, failure := range errs {
		if failure == nil {
			answers = append(answers, all[i])
		} else if err == nil || client.Unsettled(err) && !client.Unsettled(failure) {
			err = fmt.Errorf("%s: %w", names[i], failure)
		}
	}
	return answers, err
}

// freshStatus gives a status with all that the outpost has committed. A status
// needs no majority and may be stale, so a read goes first to bring the replica up to date.
func freshStatus(ctx context.Context, outpost *client.Client) (*api.Status, error) {
	if _, err := outpost.ListConjunctions(ctx, &api.ListConjunctionsRequest{}); err != nil {
		return nil, err
	}
	return outpost.GetStatus(ctx, &api.GetStatusRequest{})
}
