package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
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

// lockAdmin opens the admin folder for a change.
func (env *Env) lockAdmin(ctx context.Context) (*admin.Folder, error) {
	l, err := env.adminLab()
	if err != nil {
		return nil, err
	}
	return admin.Lock(ctx, l)
}

// adminFor opens the admin folder for the upkeep of a named outpost.
func (env *Env) adminFor(outpost string) (*lab.Lab, entry.Outpost, error) {
	l, err := env.adminLab()
	if err != nil {
		return nil, 0, err
	}
	home, err := admin.FindOutpost(l.Network, outpost)
	if err == nil {
		_, err = l.ClientConfig(home) // this fails for another outpost's own admin folder
	}
	return l, home, err
}

// lockAdminFor is adminFor for a change.
func (env *Env) lockAdminFor(ctx context.Context, outpost string) (*admin.Folder, entry.Outpost, error) {
	l, home, err := env.adminFor(outpost)
	if err != nil {
		return nil, 0, err
	}
	f, err := admin.Lock(ctx, l)
	return f, home, err
}
