package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"reflect"
	"sync"
	"syscall"
	"time"

	"meridian.example/meridian/internal/base/logqueue"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/lost"
)

type nodeCommand struct {
	AllUpgraded bool `env:"MERIDIAN_ALL_UPGRADED" help:"Your word that no outpost runs a release from before format 6 any more, as after the whole network was stopped."`
	childFlags
}

func (*nodeCommand) Help() string {
	return `Runs the replica whose folder is --dir, and logs to stderr (as JSON with --json). On SIGTERM or Ctrl-C it hands over leadership and exits. A new outpost serves once all its replicas have started.

Example:

	meridian node --dir folders/mars-1`
}

func (c *nodeCommand) Run(ctx context.Context, env *Env) error {
	local, err := folder.Load(env.Dir)
	if err != nil {
		return err
	}
	local.AllUpgraded = c.AllUpgraded
	log := env.Logger().With("replica", local.Name())
	return c.claim(ctx, local.Dir, func(ctx context.Context) error { return runNode(ctx, local, log, env.logQueue) })
}

func runNode(ctx context.Context, local *folder.Replica, log *slog.Logger, stderr *logqueue.Queue) error {
	governor := &node.Governor{Limit: local.Network.Outposts[local.Home].Memory}
	go governor.Govern(ctx)
	go rpc.ExpectConnections(16 << 10)
	givenUp := lost.NewGivenUpSheets(local.Dir, log)
	running, err := node.Open(local, version(), log, givenUp.Begin)
	if err != nil {
		return err
	}
	if governor.Follow(running); governor.Lacks() > 0 {
		log.Warn("the accounts need more memory than the network file allows; raise the outpost's memory", "lacking_mib", governor.Lacks()>>20+1)
	}
	running.Watch("stderr", stderr)
	// Listening starts only once the replica is open, so that an early client is refused and tries another replica.
	listener, err := net.Listen("tcp", network.ListenAddress(local.Self().API))
	if err != nil {
		return errors.Join(fmt.Errorf("listen for clients: %w", err), running.Close())
	}
	// The server outlasts ctx, so that it can forward calls while the replica hands over leadership.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	served := make(chan error, 1)
	addresses := &addressFollower{local: local, running: running, moves: make(chan *network.Network), log: log, current: local.Network}
	go addresses.follow(serving)
	go func() {
		served <- service.Serve(serving, service.Config{
			Replica: local, Node: running, Log: log, Version: version(), Listener: listener, Moves: addresses.moves, Reread: addresses.reread,
			Memory:  running.Memory(),
			Console: console.New(local, switchboard(local), log),
		})
	}()
	if local.Network.Emulator != nil {
		go followFaults(serving, local, running, log)
	}
	log.Info("started", "api", local.Self().API, "network", local.Network.ID, "version", version(), "pid", os.Getpid())
	select {
	case err := <-running.Done():
		// Nothing is closed: after a failed write, only the disk as it stands can be trusted.
		return fmt.Errorf("%s has halted: %w", local.Name(), err)
	case err = <-served:
	case <-ctx.Done():
		running.HandOver()
		stopServing()
		err = <-served
	}
	defer log.Info("stopped")
	givenUp.Finish()
	return errors.Join(err, running.Close())
}

// switchboard gives the console its fault buttons, which only an emulated network has.
func switchboard(local *folder.Replica) console.Switchboard {
	if board, ok := lab.FindSwitchboard(local); ok {
		return board
	}
	return nil
}

// rereadEvery is how soon a replica notices that its network file has changed.
const rereadEvery = time.Second

// addressFollower passes the network file to the running replica, and to moves, whenever the file has changed.
type addressFollower struct {
	local   *folder.Replica
	running *node.Node
	moves   chan *network.Network
	log     *slog.Logger

	mu      sync.Mutex
	current *network.Network
}

func (f *addressFollower) follow(ctx context.Context) {
	for complaint := ""; rpc.Pause(ctx, rereadEvery); {
		if err := f.reread(ctx); err == nil {
			complaint = ""
		} else if err.Error() != complaint && ctx.Err() == nil {
			complaint = err.Error()
			f.log.Warn("keeping the addresses from before", "err", err)
		}
	}
}

func (f *addressFollower) reread(ctx context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	next, err := f.local.RereadNetwork()
	if err != nil || reflect.DeepEqual(next, f.current) {
		return err
	}
	if err := f.running.SetAddresses(next); err != nil {
		return err
	}
	f.log.Info("took up the addresses in a changed network file; its own, and any other change, need a restart")
	select {
	case f.moves <- next:
		f.current = next
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// followFaults applies the emulated faults that are listed in the replica's folder, now and on every SIGUSR1.
func followFaults(ctx context.Context, local *folder.Replica, running *node.Node, log *slog.Logger) {
	changed := make(chan os.Signal, 1)
	signal.Notify(changed, syscall.SIGUSR1)
	defer signal.Stop(changed)
	for {
		faults, err := local.Faults()
		if err == nil {
			running.SetFaults(faults)
			err = folder.ConfirmFaults(local.Dir, faults)
		}
		if err != nil {
			log.Error("can't take up the emulated faults", "err", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
			log.Info("the emulated faults have changed")
		}
	}
}
