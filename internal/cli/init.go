package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
)

type initCommand struct {
	Network  string   `placeholder:"FILE" help:"The network file (default: the reference network, emulated on loopback)."`
	Accounts string   `placeholder:"FILE" help:"A sheet with account,name,balance. Without one, a production network begins with no accounts, and an emulated one with 60,000."`
	Speed    *float64 `placeholder:"60" help:"Mission seconds in a wall second, in an emulated network."`
	BasePort int      `default:"7400" placeholder:"7400" help:"The first loopback port, if the network file gives no addresses."`
	currencyFlag
	sheetChecks
}

func (*initCommand) Help() string {
	return `Makes all the secrets, and writes under --dir one folder for each replica and receiver, one for the emulator if the network file has an [emulator], and one named admin. Move each replica's folder to its machine, and never start two copies of one. Keep the admin folder for yourself: other commands take it as --dir.

Example:

	meridian init --network network.toml --accounts accounts.csv --currency EUR --dir folders
	meridian node --dir folders/mars-1        # on each replica's machine
	meridian status --dir folders/admin`
}

type initResult struct {
	genesisAccounts
	Network   string         `json:"network"`
	Admin     string         `json:"admin"`
	Emulator  string         `json:"emulator,omitempty"`
	Replicas  []initFolder   `json:"replicas"`
	Receivers []initReceiver `json:"receivers,omitempty"`
}

type initReceiver struct {
	Outpost  string `json:"outpost"`
	Building string `json:"building,omitempty"`
	Address  string `json:"address"`
	Dir      string `json:"dir"`
}

type initFolder struct {
	Name string `json:"name"`
	API  string `json:"api"`
	Dir  string `json:"dir"`
}

func (c *initCommand) network() (n *network.Network, err error) {
	if err := checkEmulation(c.Speed, &c.BasePort); err != nil {
		return nil, err
	}
	n = network.Reference()
	if c.Network != "" {
		if n, err = network.Load(c.Network); err != nil {
			return nil, err
		}
	}
	if n, err = c.name(n); err != nil {
		return nil, err
	}
	if c.Speed != nil {
		n.Speed = *c.Speed
	}
	if slices.ContainsFunc(n.Endpoints(), func(e network.Endpoint) bool { return *e.Address != "" }) {
		return n, checkVaultsChosen(n)
	}
	n.Emulator = &network.Emulator{}
	return n, lab.Place(n, c.BasePort)
}

func (c *initCommand) Run(ctx context.Context, env *Env) error {
	n, err := c.network()
	if err != nil {
		return err
	}
	accounts, err := c.accountsFile(ctx, env, c.Accounts, n)
	switch {
	case err != nil:
		return err
	case accounts != nil:
	case n.Emulator != nil:
		accounts = lab.DefaultOpenings(n)
	default: // a production network must never get the workload's generated accounts and balances
		accounts = network.Listed(nil)
	}
	admin, err := folder.Create(env.Dir, n, accounts)
	if err != nil {
		return err
	}
	opened, err := countOpenings(admin.EachOpening())
	if err != nil {
		return err
	}
	result := initResult{genesisAccounts: opened, Network: admin.Network.ID, Admin: admin.Dir}
	if n.Emulator != nil {
		result.Emulator = folder.EmulatorDir(admin.Root())
	}
	for home, slot := range n.Slots() {
		result.Replicas = append(result.Replicas, initFolder{n.ReplicaName(home, slot), n.Outposts[home].Replicas[slot].API, folder.ReplicaDir(admin.Root(), n, home, slot)})
	}
	var without []string
	for _, o := range n.Outposts {
		for _, r := range o.Receivers {
			result.Receivers = append(result.Receivers, initReceiver{o.Name, r.Building, r.Address, folder.ReceiverDir(admin.Root(), o)})
		}
		if o.Receiver != "" {
			result.Receivers = append(result.Receivers, initReceiver{o.Name, "", o.Receiver, folder.ReceiverDir(admin.Root(), o)})
		} else if !o.HasReceiver() && n.Emulator == nil && len(n.Links) > 0 && len(o.Replicas) > 1 {
			without = append(without, o.Name)
		}
	}
	return env.Print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Made the network %s, with %s.\nMove each folder to its machine, and run there:\n\n", result.Network, result.summary())
		rows := newTable(w)
		if n.Emulator != nil {
			fmt.Fprintf(rows, "  %s\tmeridian emulator --dir %s\n", n.Emulator.Control, words.ShellQuote(result.Emulator))
		}
		for _, r := range result.Replicas {
			fmt.Fprintf(rows, "  %s\tmeridian node --dir %s\n", r.API, words.ShellQuote(r.Dir))
		}
		for _, r := range result.Receivers {
			which := r.Outpost
			if r.Building != "" {
				which += " --building " + r.Building
			}
			fmt.Fprintf(rows, "  %s\tmeridian receiver %s --dir %s\n", r.Address, which, words.ShellQuote(r.Dir))
		}
		rows.Flush()
		if len(without) > 0 {
			fmt.Fprintf(w, "\nThese outposts have no receiver, so the death of a leader costs their links a round trip: %s. See `meridian receiver --help`.\n", strings.Join(without, ", "))
		}
		fmt.Fprint(w, foundingAdvice(n))
		if n.Emulator == nil {
			fmt.Fprint(w, vaultAdvice(n))
		}
		fmt.Fprintf(w, "\nHave each outpost's clients trust its own root certificate, such as %s.\n", admin.ClientCAPath(0))
		fmt.Fprintf(w, "\nThe admin folder can make every secret of the network, so keep it safe and off those machines:\n\n  meridian status --dir %s\n", words.ShellQuote(admin.Dir))
	})
}
