package cli

import (
	"context"
	"fmt"
	"io"

	"meridian.example/meridian/api"
)

type excuseOutpostCommand struct {
	Name string `arg:"" help:"The outpost that doesn't answer, such as vesta."`
	At   string `required:"" placeholder:"OUTPOST" help:"The restored outpost whose alarm names it."`
	consent
	timeoutFlag
}

func (*excuseOutpostCommand) Help() string {
	return `An outpost that is joining or retiring copies the others' payments, and may hold the only copy of one. So a restore waits for it. If it has never started, or will never run again, this lets that one restore go on. If it is only dark, wait instead.

Example:

	meridian outpost excuse vesta --at mars`
}

const excuseQuestion = `The restore of %s will go on without asking %s.
Any acknowledged payment that only %[2]s holds is then lost. If %[2]s runs again, it lists those in a sheet.
Excuse %[2]s?`

func (c *excuseOutpostCommand) Run(ctx context.Context, env *Env) error {
	outpost, restored, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	if err := c.confirm(ctx, env, fmt.Sprintf(excuseQuestion, restored, c.Name)); err != nil {
		return err
	}
	if _, err := outpost.ExcuseOutpost(ctx, &api.ExcuseOutpostRequest{Outpost: c.Name}); err != nil {
		return err
	}
	result := struct {
		Outpost string `json:"outpost"`
		Excused string `json:"excused"`
	}{restored, c.Name}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "The restore of %s no longer asks %s for its copies. `meridian status` shows what else it waits for.\n", restored, c.Name)
	})
}
