package cli

import (
	"fmt"
	"io"
)

type downCommand struct{}

func (downCommand) Help() string {
	return `Stops every process of the network in --dir that runs on this machine, paused ones too, and returns when they have gone. The data is kept, and 'meridian up' resumes it. To be rid of a network, stop it and delete its folder.

Example:

	meridian down --dir /tmp/shop`
}

func (downCommand) Run(env *Env) error {
	if err := env.useFolderRights(); err != nil {
		return err
	}
	l, err := env.Lab()
	if err != nil {
		return err
	}
	result := struct {
		Dir        string `json:"dir"`
		WasRunning bool   `json:"was_running"`
	}{l.Dir(), l.Running()}
	if err := l.Stop(); err != nil {
		return err
	}
	return env.Print(result, func(w io.Writer) {
		switch {
		case !result.WasRunning:
			fmt.Fprintf(w, "No process of the network in %s was running on this machine.\n", env.Dir)
		case l.Network.Emulator == nil:
			fmt.Fprintln(w, "Stopped its replicas on this machine. It is a production network, so start each again with `meridian node`.")
		default:
			fmt.Fprintf(w, "Stopped. `meridian up%s` resumes it.\n", env.dirFlag())
		}
	})
}
