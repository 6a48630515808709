package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

// This file has the helpers that the upkeep commands share.

func findReplica(ctx context.Context, l *lab.Lab, name string) (lab.Replica, error) {
	r, err := l.FindReplica(ctx, name)
	if err != nil {
		return r, usagef("%w", err)
	}
	return r, nil
}

func printOldData(w io.Writer, aside string) {
	if aside != "" {
		fmt.Fprintf(w, "Its old data is in %s. Delete that once the outpost is well.\n", aside)
	}
	for _, earlier := range folder.SetAsideIn(aside) {
		fmt.Fprintf(w, "First run `meridian backup compare %s`, since that may have payments that the outpost lacks.\n", words.ShellQuote(earlier))
	}
}
