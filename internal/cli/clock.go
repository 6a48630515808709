package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

type clockCommand struct {
	Accept acceptClockCommand `cmd:"" help:"Move an outpost's clock forward to its machines' clocks."`
	timeoutFlag
}

type acceptClockCommand struct {
	Outpost string `arg:"" optional:"" help:"Such as mars."`
	consent
}

func (*acceptClockCommand) Help() string {
	return `An outpost jumps to its machines' clocks by itself only if they are at most an hour ahead of its own. Beyond that it raises the clock alarm, as after a long power cut. If the machines are right, this is your word for it. If they are wrong, set them instead. An outpost's clock that is ahead stays where it is, and runs slow until it is back. It needs this command only if the alarm says so, to end a doubt.

Example:

	meridian clock accept mars`
}

func (c *acceptClockCommand) Run(ctx context.Context, env *Env) error {
	outpost, name, err := env.ask(ctx, c.Outpost, "")
	if err != nil {
		return err
	}
	status, err := outpost.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	var question strings.Builder
	fmt.Fprintf(&question, "The clock of %s shows %s. Its machines show:\n", name, words.Time(optionalTime(status.Clock)))
	for _, r := range status.Replicas {
		shows := "no answer"
		if r.Role != roleUnreachable {
			shows = words.Time(optionalTime(r.Clock))
		}
		fmt.Fprintf(&question, "  %s/%d  %s\n", name, r.Number, shows)
	}
	question.WriteString("It will move forward to the latest time that most of them have reached, and every other\noutpost will follow. Stamps never go back, so this can't be undone. Are they right?")
	if err := c.confirm(ctx, env, question.String()); err != nil {
		return err
	}
	accepted, err := outpost.AcceptClock(ctx, &api.AcceptClockRequest{})
	if err != nil {
		return err
	}
	result := struct {
		Outpost string    `json:"outpost"`
		Clock   time.Time `json:"clock"`
	}{name, optionalTime(accepted.Clock)}
	return env.Print(result, func(w io.Writer) { fmt.Fprintf(w, "The clock of %s now shows %s.\n", name, words.Time(result.Clock)) })
}
