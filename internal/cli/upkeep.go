package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/members"
)

// This file has the helpers that the upkeep commands share.

func printOldData(w io.Writer, old members.OldData) {
	if old.Aside != "" {
		fmt.Fprintf(w, "Its old data is in %s. Delete that once the outpost is well.\n", old.Aside)
	}
	for _, earlier := range old.ToCompare {
		fmt.Fprintf(w, "First run `meridian backup compare %s`, since that may have payments that the outpost lacks.\n", words.ShellQuote(earlier))
	}
}

func (env *Env) lockAdmin(ctx context.Context) (*admin.Folder, error) {
	l, err := env.adminLab()
	if err != nil {
		return nil, err
	}
	return admin.Lock(ctx, l)
}

// withAdmin carries out an order with the admin folder locked, and prints its result.
func withAdmin[R any](ctx context.Context, env *Env, run func(*admin.Folder) (R, error), write func(io.Writer, R)) error {
	f, err := env.lockAdmin(ctx)
	if err != nil {
		return err
	}
	defer f.Unlock()
	result, err := run(f)
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) { write(w, result) })
}

// withOutpost is withAdmin for an order that changes one outpost.
func withOutpost[R any](ctx context.Context, env *Env, outpost string, run func(*admin.Outpost) (R, error), write func(io.Writer, R)) error {
	o, err := env.openOutpost(ctx, outpost)
	if err != nil {
		return err
	}
	defer o.Unlock()
	result, err := run(o)
	if err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) { write(w, result) })
}

func (env *Env) openOutpost(ctx context.Context, name string) (*admin.Outpost, error) {
	l, err := env.adminLab()
	if err != nil {
		return nil, err
	}
	home, err := admin.FindOutpost(l.Network, name)
	if err != nil {
		return nil, err
	}
	if _, err := l.ClientConfig(home); err != nil { // this is another outpost's own admin folder
		return nil, err
	}
	return admin.Open(ctx, l, home)
}
