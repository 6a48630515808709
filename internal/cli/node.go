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
	"syscall"
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/console"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/service/rpc"
)

type nodeCommand struct{ childFlags }

func (*nodeCommand) Help() string {
	return `Runs the replica whose folder is --dir, and logs to stderr (as JSON with --json). On SIGTERM or Ctrl-C it hands the lead over and exits. A new outpost serves once all its replicas have started.

Example:

	meridian node --dir folders/mars-1`
}

func (c *nodeCommand) Run(ctx context.Context, env *Env) error {
	self, err := folder.Load(env.Dir)
	if err != nil {
		return err
	}
	log := env.Logger().With("replica", self.Name())
	return c.claim(ctx, self.Dir, func(ctx context.Context) error { return runNode(ctx, self, log) })
}

func runNode(ctx context.Context, self *folder.Replica, log *slog.Logger) error {
	go replica.GovernMemory(ctx)
	go rpc.ExpectConnections(4096)
	n, err := replica.Open(self, version(), log)
	if err != nil {
		return err
	}
	// Only now, so that a client that comes early is refused and tries another replica.
	listener, err := net.Listen("tcp", network.ListenAddress(self.Self().API))
	if err != nil {
		return errors.Join(fmt.Errorf("listen for clients: %w", err), n.Close())
	}
	// The server outlasts ctx, to forward calls while the lead is handed over.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	served, moves := make(chan error, 1), make(chan *network.Network)
	go followAddresses(serving, self, n, moves, log)
	go func() {
		served <- service.Serve(serving, service.Config{
			Replica: self, Node: n, Log: log, Version: version(), Listener: listener, Moves: moves, Console: console.New(self, switchboard(self), log),
		})
	}()
	if self.Network.Emulator != nil {
		go followFaults(serving, self, n, log)
	}
	log.Info("started", "api", self.Self().API, "network", self.Network.ID, "version", version(), "pid", os.Getpid())
	select {
	case err := <-n.Done():
		// Nothing is closed: after a failed write, only the disk as it stands can be trusted.
		return fmt.Errorf("%s has halted: %w", self.Name(), err)
	case err = <-served:
	case <-ctx.Done():
		n.HandOver()
		stopServing()
		err = <-served
	}
	defer log.Info("stopped")
	return errors.Join(err, n.Close())
}

// switchboard gives the console its fault buttons, which only an emulated network has.
func switchboard(self *folder.Replica) console.Switchboard {
	if board, ok := lab.FindSwitchboard(self); ok {
		return board
	}
	return nil
}

// rereadEvery is how soon a replica notices that its network file has changed.
const rereadEvery = time.Second

// followAddresses passes the network file on to the node and to moves whenever it changes.
func followAddresses(ctx context.Context, self *folder.Replica, n *replica.Node, moves chan<- *network.Network, log *slog.Logger) {
	current, complaint := self.Network, ""
	for rpc.Pause(ctx, rereadEvery) {
		next, err := self.RereadNetwork()
		if err == nil && reflect.DeepEqual(next, current) {
			continue
		}
		if err == nil {
			err = n.SetAddresses(next)
		}
		if err != nil {
			if err.Error() != complaint {
				log.Warn("keeping the addresses from before", "err", err)
			}
			complaint = err.Error()
			continue
		}
		log.Info("took up the addresses in a changed network file; its own, and any other change, need a restart")
		select {
		case moves <- next:
			current, complaint = next, ""
		case <-ctx.Done():
		}
	}
}

// followFaults passes the faults in a replica's folder on to it, now and on every SIGUSR1.
func followFaults(ctx context.Context, self *folder.Replica, n *replica.Node, log *slog.Logger) {
	changed := make(chan os.Signal, 1)
	signal.Notify(changed, syscall.SIGUSR1)
	defer signal.Stop(changed)
	for {
		faults, err := self.Faults()
		if err == nil {
			n.SetFaults(faults)
			err = folder.ConfirmFaults(self.Dir, faults)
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
