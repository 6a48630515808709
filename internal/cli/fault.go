package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"meridian.example/meridian/internal/lab"
)

type faultCommand struct {
	Action string `arg:"" help:"One of the actions above."`
	Target string `arg:"" help:"Links or replicas."`
	Value  string `arg:"" optional:"" help:"For the actions that take one."`
}

func (*faultCommand) Help() string {
	list := func(onLinks bool) string {
		var text strings.Builder
		for _, a := range lab.Actions {
			if a.OnLinks() == onLinks {
				fmt.Fprintf(&text, "\t%-24s%s\n", a.Name+" "+strings.ToUpper(a.Value), a.Help)
			}
		}
		return text.String()
	}
	return "On one link, 'earth-1>mars', or on all of an outpost's:\n\n" + list(true) +
		"\nOn mars/2, mars/leader, the replicas of a building, mars@a, or all of an outpost's replicas. An action that undoes another takes 'leader' to mean the replica that was hit:\n\n" + list(false) + `
Examples:

	meridian fault blackout mars
	meridian fault loss 'earth-1>mars' 10
	meridian fault delay 'earth-1>mars' 24m
	meridian fault rate mars "1 Mbit/s"
	meridian fault kill luna/leader && meridian fault restart luna/leader
	meridian fault pause mars@a
	meridian fault distance mars 2ms
	meridian fault clock ceres/2 -3600000`
}

var negativeNumber = regexp.MustCompile(`^-\d`)

// shieldFaultValue moves a fault's negative value behind "--", or it would be read as a flag.
func shieldFaultValue(args []string) []string {
	i := slices.IndexFunc(args, negativeNumber.MatchString)
	if i < 0 || !slices.Contains(args[:i], "fault") || slices.Contains(args, "--") {
		return args
	}
	return slices.Concat(args[:i], args[i+1:], []string{"--", args[i]})
}

func (c *faultCommand) Run(ctx context.Context, env *Env) error {
	l, err := env.adminLab()
	if err != nil {
		return err
	}
	hit, err := l.Fault(ctx, c.Action, c.Target, c.Value)
	if errors.Is(err, lab.ErrBadFault) {
		return usagef("%w", err)
	}
	if err != nil {
		return err
	}
	result := struct {
		Action string   `json:"action"`
		Value  string   `json:"value,omitempty"`
		Hit    []string `json:"hit"`
	}{c.Action, c.Value, hit}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s\n", strings.TrimSpace(c.Action+" "+c.Value), strings.Join(hit, ", "))
	})
}
