package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
)

type revokeCommand struct {
	ID         string `arg:"" help:"The token's id, as 'token list' shows it, or a file that holds the token."`
	At         string `placeholder:"OUTPOST" help:"The token's outpost. By default it is looked for."`
	KeepIssued bool   `help:"Spare the holders' tokens that this bank's token has issued, as when it is replaced and has not leaked."`
}

func (*revokeCommand) Help() string {
	return `It needs only the token's own outpost, so it works there during a blackout.

Revoking a bank's token also ends the holders' tokens that it has issued.

Revoking the token that the admin folder uses writes a new one in its place. Naming the folder's own file also revokes every earlier token of that file. That is also how to renew it after a restore.

Examples:

	meridian token revoke 3f9c2a71d04be815 --at mars
	meridian token revoke till.token
	meridian token revoke .meridian/admin/mars.token`
}

type revokeReport struct {
	ID      string `json:"id"`
	Outpost string `json:"outpost"`
	Revoked bool   `json:"revoked"`
	// Earlier are the tokens that the same file of the admin folder held before.
	Earlier []string `json:"earlier,omitempty"`
	// Restored is the token that the last restore wrote for that file, if the file never held it.
	Restored string `json:"restored,omitempty"`
	// Renewed is the file of the admin folder that was given a new token.
	Renewed string `json:"renewed,omitempty"`
	// Vault says whether the outpost's vault has the revocations.
	Vault string `json:"vault,omitempty"`
	// wholeFile says that the user named that file, and so means every token of it.
	wholeFile bool
}

func (c *revokeCommand) Run(ctx context.Context, env *Env) error {
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	found, err := c.find(ctx, env, n)
	if err != nil {
		return err
	}
	id, home := found.ID, found.Home
	r := &revokeReport{ID: id.String(), Outpost: n.Name(home), Revoked: true}
	adminFolder := env.adminOf(n)
	if adminFolder != nil {
		if err := c.renew(adminFolder, home, id, r); err != nil {
			return err
		}
	}
	outpost, err := env.Client(ctx, r.Outpost)
	if err == nil && r.Renewed != "" {
		var life entry.Incarnation
		if life, err = admin.Life(ctx, outpost); err == nil {
			err = admin.RenewIfEnded(adminFolder, home, life)
		}
		if err == nil && life != 0 && r.wholeFile {
			err = r.findRestored(ctx, env, token.OfRestore(life).String())
		}
	}
	// The named token goes last, since it may be the one that makes these calls.
	for _, id := range append(slices.Clone(r.Earlier), r.Restored) {
		if err == nil && id != "" {
			err = revokeInForce(ctx, env, r.Outpost, &api.RevokeTokenRequest{Id: id, KeepIssued: c.KeepIssued})
		}
	}
	var done *api.Done
	if err == nil {
		done, err = outpost.RevokeToken(ctx, &api.RevokeTokenRequest{Id: r.ID, KeepIssued: c.KeepIssued})
	}
	if client.Reason(err) == api.ReasonVaultPending {
		return fmt.Errorf("the revocation of %s is not settled: %w; run `meridian token revoke %[1]s` until it is, with an operator's token that still works", r.ID, err)
	} else if err != nil {
		return fmt.Errorf("the token %s may still work: %w", r.ID, err)
	}
	r.Vault = done.Vault
	return env.Print(r, func(w io.Writer) {
		fmt.Fprintf(w, "Revoked %s at %s.\n", r.ID, r.Outpost)
		if found.Role == token.Bank && !c.KeepIssued {
			fmt.Fprintln(w, "The holders' tokens that it issued have ended too, except any from before the outpost had format 6. `meridian token list` shows which still work.")
		}
		for _, id := range r.Earlier {
			fmt.Fprintf(w, "Revoked %s, which that file held earlier.\n", id)
		}
		if r.Restored != "" {
			fmt.Fprintf(w, "Revoked %s, which the last restore wrote for that file.\n", r.Restored)
		}
		if r.Renewed != "" {
			fmt.Fprintf(w, "%s now holds a new token.\n", r.Renewed)
		}
	})
}

// revokeInForce doesn't wait for the vault, which must not hold up the revocations that follow. Once the vault has a later one, it has this one too.
func revokeInForce(ctx context.Context, env *Env, outpost string, request *api.RevokeTokenRequest) error {
	config, err := env.ClientConfig(ctx, outpost)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config.OnAttempt = func(a client.Attempt) {
		if a.Err != nil && a.Err.Reason == api.ReasonVaultPending {
			cancel()
		}
	}
	c, err := env.Open(config)
	if err != nil {
		return err
	}
	if _, err = c.RevokeToken(ctx, request); client.Reason(err) == api.ReasonVaultPending {
		return nil
	}
	return err
}

// findRestored adds the token that the last restore wrote for the file, since it may have been left on a replica's machine.
func (r *revokeReport) findRestored(ctx context.Context, env *Env, id string) error {
	tokens, err := listTokens(ctx, env, r.Outpost, tokenFilter{id: id})
	switch {
	case err != nil || id == r.ID || slices.Contains(r.Earlier, id):
	case slices.ContainsFunc(tokens, func(t tokenReport) bool { return t.ID == id && t.Role != "" }):
		r.Restored = id
	default:
		fmt.Fprintf(env.Stderr, "%s was restored by an earlier release, which kept no record of the token that it wrote. If that was left in a replica's folder, revoke it by its file.\n", r.Outpost)
	}
	return err
}

// renew gives the admin folder a new token if its own is about to be revoked. The file may have been
// renewed since it leaked, so a user who names it may mean any token that it has held, and all of
// those are revoked too.
func (c *revokeCommand) renew(adminFolder *folder.Admin, home entry.Outpost, id token.ID, r *revokeReport) error {
	held, err := adminFolder.Tokens(home)
	if err != nil || !slices.ContainsFunc(held, func(t folder.AdminToken) bool { return t.Current && t.ID == id }) {
		return err
	}
	r.Renewed = adminFolder.TokenPath(home)
	named, namedErr := os.Stat(c.ID)
	own, ownErr := os.Stat(r.Renewed)
	r.wholeFile = namedErr == nil && ownErr == nil && os.SameFile(named, own)
	for _, t := range held {
		if !t.Current && r.wholeFile {
			r.Earlier = append(r.Earlier, t.ID.String())
		}
	}
	return adminFolder.RenewToken(home)
}

// find fails unless the token is known to exist. An outpost revokes any id, so a mistyped one would
// report success while the real token still worked.
func (c *revokeCommand) find(ctx context.Context, env *Env, n *network.Network) (*token.Claims, error) {
	id, err := token.ParseID(c.ID)
	if err != nil {
		if _, noFile := os.Stat(c.ID); noFile != nil {
			return nil, usagef("give a token's id of 16 hexadecimal digits, as `meridian token list` shows it, or a file that holds the token")
		}
		return peekToken(n, c.ID)
	}
	tokens, err := listTokens(ctx, env, c.At, tokenFilter{id: id.String()})
	if i := slices.IndexFunc(tokens, func(t tokenReport) bool { return t.ID == id.String() }); i >= 0 {
		home, err := n.Outpost(tokens[i].Outpost)
		return &token.Claims{ID: id, Home: home, Role: token.Role(tokens[i].Role)}, err
	}
	return nil, cmp.Or(err, fmt.Errorf("no token %s was issued here; check `meridian token list`, or give the file that holds the token", c.ID))
}
