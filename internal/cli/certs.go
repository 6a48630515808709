package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/keys"
)

type certsCommand struct {
	Renew renewCommand `cmd:"" help:"Make new certificates and operators' tokens."`
}

type renewCommand struct{}

func (*renewCommand) Help() string {
	return `Writes a new tls.pem into each process's folder beside the admin folder, and a new operator's token for each outpost into the admin folder. For a process on another machine, copy its tls.pem over the one there. It takes effect at the next handshake, with no restart. A replica's folder also gets its secrets.toml again, to copy if the one there lacks a link's key. Old certificates and tokens stay good until they expire, so this ends no leak: 'meridian token revoke' and 'meridian keys rotate' do.

Example:

	meridian certs renew --dir folders/admin`
}

func (*renewCommand) Run(ctx context.Context, env *Env) error {
	var unlisted error
	renew := func(f *admin.Folder) (result *keys.Renewed, err error) {
		if result, err = keys.Renew(ctx, f); err == nil {
			unlisted = result.Unlisted
		}
		return result, err
	}
	err := withAdmin(ctx, env, renew, func(w io.Writer, result *keys.Renewed) {
		fmt.Fprintf(w, "Renewed the certificates and the operators' tokens, until %s.\n", result.Expires.Format(time.DateOnly))
		fmt.Fprintln(w, "The old tokens stay good until they expire. `meridian token list` shows them, and `meridian token revoke` ends them.")
		if result.Unchecked != nil {
			fmt.Fprintf(w, "Could not ask %s. A new token won't work if its outpost was restored and the old file was older than that, or damaged; `meridian token revoke admin/OUTPOST.token` then writes one that does.\n",
				strings.Join(result.Unchecked, ", "))
			fmt.Fprintln(w, "If another admin folder has changed the keys of such an outpost, its files here are out of date. Renew them with that folder.")
		}
		rows := newTable(w)
		defer rows.Flush()
		for _, c := range result.Certificates {
			next := "copy it to that process's folder, if it runs elsewhere"
			if c.InUse {
				next = "in use"
			}
			fmt.Fprintf(rows, "  %s\t%s\t%s\n", c.Name, c.File, next)
		}
	})
	return errors.Join(err, unlisted)
}
