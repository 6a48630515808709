package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/keys"
)

type rotateCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	Now     bool   `help:"End the old keys and every token at once, as after a theft."`
	Key     string `type:"text" placeholder:"K" help:"Makes a repeat harmless: with the key of the last rotation, this only finishes that one."`
	timeoutFlag
}

func (*rotateCommand) Help() string {
	return `Sends new keys to each of the outpost's replicas, with no restart. It needs no other outpost, so it works in a blackout. Each link drops its old key once the far end has heard, and 'meridian status' shows who has not. Tokens that the outpost has issued keep working until they expire.

With --now every token ends, and the outpost refuses what is on its way to it, which is then sent again. A majority of its replicas is enough, and the others are shut out until they are given their new files by hand. The outpost also gets a new root certificate, so give the admin folder's OUTPOST.ca.crt to every client.

Examples:

	meridian keys rotate mars
	meridian keys rotate mars --now --dir mars-admin`
}

func (c *rotateCommand) Run(ctx context.Context, env *Env) error {
	rotate := keys.Rotate{Now: c.Now, Key: c.Key}
	return withOutpost(ctx, env, c.Outpost, func(o *admin.Outpost) (*keys.Rotated, error) { return rotate.Run(ctx, o) }, writeRotated)
}

func writeRotated(w io.Writer, r *keys.Rotated) {
	fmt.Fprintf(w, "%s uses generation %d of its keys.\n", r.Outpost, r.Generation)
	if r.OldestTokens == r.Generation {
		fmt.Fprintln(w, "Its earlier keys and tokens have ended. The admin folder has a new token; issue new ones to everyone else.")
		writeClientCA(w, r.Outpost, r.ClientCA)
		fmt.Fprintln(w, "Copy the admin folder's ca.crt into the folders of the outpost's replicas too. Give that file to no client.")
	} else {
		fmt.Fprintln(w, "The tokens that it has issued keep working until they expire.")
	}
	if len(r.WaitingFor) > 0 {
		fmt.Fprintf(w, "Its old link keys end at %s when the news gets there. `meridian status` shows who has yet to confirm that.\n", strings.Join(r.WaitingFor, ", "))
	}
	for _, name := range r.Missed {
		fmt.Fprintf(w, "%s did not answer, and is shut out. Replace it, or run `meridian certs renew` and copy its new files to its machine.\n", name)
	}
}

func writeClientCA(w io.Writer, outpost string, ca keys.ClientCA) {
	fmt.Fprintf(w, "Have every client of %s trust %s, in place of any earlier file. Until then it trusts the old certificates.\n", outpost, ca.File)
	if ca.NoRoot {
		fmt.Fprintln(w, "This admin folder can't replace the outpost's root, so browsers and other plain TLS clients go on trusting them. Run `meridian keys export` again, and `meridian keys rotate --now` with the new folder.")
	}
}
