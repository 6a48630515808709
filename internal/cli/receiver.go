package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/udp"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

type receiverCommand struct {
	Outpost  string `arg:"" help:"The outpost whose datagrams it receives."`
	Building string `env:"MERIDIAN_BUILDING" placeholder:"NAME" help:"Its building, if the outpost has a receiver in each."`
}

func (*receiverCommand) Help() string {
	return `Listens at the outpost's receiver address, and copies each datagram to all its replicas, so that a link has to carry it only once. Run it at the ground station. It needs only the network.toml in --dir, has no keys, and writes nothing.

Example:

	meridian receiver mars --dir folders/mars-receiver`
}

func (c *receiverCommand) Run(ctx context.Context, env *Env) error {
	outpost, id, err := c.load(env.Dir)
	if err != nil {
		return err
	}
	log := env.Logger().With("receiver", outpost.Name)
	r, err := udp.NewReceiver(outpost.Receiver, outpost.Replicas, log)
	if err != nil {
		return err
	}
	go r.Copy()
	go r.SendHeartbeats(ctx)
	log.Info("started", "address", outpost.Receiver, "version", version())
	for complaint := ""; rpc.Pause(ctx, rereadEvery); {
		next, nextID, err := c.load(env.Dir)
		if err == nil && nextID != id {
			err = fmt.Errorf("the network file is now that of the network %s, and this receiver serves %s", nextID, id)
		}
		if err != nil && err.Error() != complaint {
			complaint = err.Error()
			log.Warn("keeping the addresses from before", "err", err)
		} else if err == nil && !slices.Equal(next.Replicas, outpost.Replicas) {
			outpost, complaint = next, ""
			r.SetReplicas(outpost.Replicas)
			log.Info("took up the replicas' addresses in a changed network file")
		}
	}
	return r.Close()
}

// load gives the outpost, and its network's id.
func (c *receiverCommand) load(dir string) (network.Outpost, string, error) {
	path := filepath.Join(dir, folder.NetworkFile)
	n, err := network.LoadKnown(path)
	if err != nil {
		return network.Outpost{}, "", err
	}
	home, err := n.Outpost(c.Outpost)
	if err = errors.Join(err, n.CheckAddresses()); err != nil {
		return network.Outpost{}, "", fmt.Errorf("network file %s: %w", path, err)
	}
	o := n.Outposts[home]
	if i := slices.IndexFunc(o.Receivers, func(r network.Receiver) bool { return r.Building == c.Building }); i >= 0 {
		o.Receiver = o.Receivers[i].Address
	} else if o.Receivers != nil {
		return network.Outpost{}, "", fmt.Errorf("%s gives %s a receiver for each building; name one of them, as in --building %s", path, c.Outpost, o.Receivers[0].Building)
	}
	if o.Receiver == "" {
		return network.Outpost{}, "", fmt.Errorf(`%s gives %s no receiver; add receiver = "host:port" under its name, in every folder's copy`, path, c.Outpost)
	}
	return o, n.ID, nil
}
