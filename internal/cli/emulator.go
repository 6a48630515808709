package cli

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime/debug"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/replica/folder"
)

type emulatorCommand struct {
	childFlags
	Seed uint64 `placeholder:"N" help:"Seeds the losses and jitter (default: random)."`
}

func (*emulatorCommand) Help() string {
	return `Carries every link of an emulated network until it is stopped. It needs about 450 MB of memory for each full link of the reference network.

Example:

	meridian emulator --dir folders/emulator`
}

func (c *emulatorCommand) Run(ctx context.Context, env *Env) error {
	f, err := folder.LoadEmulator(env.Dir)
	if err != nil {
		return err
	}
	if c.Seed == 0 {
		c.Seed = rand.Uint64()
	}
	// The emulator's heap is mostly datagrams, which hold no pointers, so frequent garbage collection
	// costs little and saves gigabytes.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(25)
	}
	defer lab.HoldPorts(f.Network)() // the emulator starts before the replicas, and outlasts their faults
	return c.claim(ctx, env.Dir, func(ctx context.Context) error { return emulator.Run(ctx, f, c.Seed, env.Logger()) })
}
