package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"meridian.example/meridian/internal/replica/folder"
)

type adoptCommand struct {
	localReplica
	consent
}

func (*adoptCommand) Help() string {
	return `Releases before format 3 didn't write down whose data a folder holds. A replica starts on such data only if this machine has seen the replica run on it since it booted. Otherwise it exits, and this is your word that the data is its own. Data that is seen to be another's is still refused.

Run it on the replica's machine, while the replica is stopped.

Examples:

	meridian replica adopt --dir /var/lib/meridian
	meridian replica adopt --replica mars/2`
}

const adoptWarning = `Nothing proves whose data is in %s.
If it came from another network or outpost, starting %s on it can lose
payments that were acknowledged, on the other replicas too.
Is it the data that %[2]s of this network wrote?`

func (c *adoptCommand) Run(ctx context.Context, env *Env) error {
	r, err := c.load(ctx, env)
	if err != nil {
		return err
	}
	unlock, err := folder.Lock(r.Dir)
	if err != nil {
		return fmt.Errorf("%w; only a stopped replica can adopt data", err)
	}
	defer unlock()
	err = r.ClaimData()
	adopted := errors.Is(err, folder.ErrUnproven)
	if adopted {
		if err = c.confirm(ctx, env, fmt.Sprintf(adoptWarning, r.DataDir, r.Name())); err == nil {
			err = r.AdoptData()
		}
	}
	if err != nil {
		return err
	}
	result := struct {
		Replica string `json:"replica"`
		Adopted bool   `json:"adopted"`
	}{r.Name(), adopted}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s can start on the data in %s.\n", r.Name(), r.DataDir)
	})
}
