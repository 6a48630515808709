package folder

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/roster"
)

// identity sums up the parts of a network file that can never change, because stamps and hashes depend on them.
func identity(n *network.Network) string {
	id := fmt.Sprintf("%s %d", n.ID, n.Genesis.UnixNano())
	if n.Format != 0 {
		id += fmt.Sprintf(" format=%d", n.Format)
	}
	if n.Emulator != nil {
		id += " emulated"
	}
	return id
}

// splitIdentity parts an identity from the outposts that releases before format 5 put after it, such as "mars/3".
func splitIdentity(stored string) (id string, outposts []string) {
	fields := strings.Fields(stored)
	first := slices.IndexFunc(fields, func(f string) bool { return strings.Contains(f, "/") })
	if first < 1 {
		return stored, nil
	}
	return strings.Join(fields[:first], " "), fields[first:]
}

func sameIdentity(a, b string) bool {
	a, _ = splitIdentity(a)
	b, _ = splitIdentity(b)
	return a == b
}

// MadeFor is what a folder's secrets say of its network.
type MadeFor struct {
	// Network is the identity. It is kept as it was first written, since it names witnesses, and the previous release compares it whole.
	Network string `toml:"network"`
	// Roster is a copy of the ledger's, with each outpost's number of replicas. By it a process refuses a wrong file before it has any data.
	Roster []string `toml:"roster,omitempty"`
	// Currency is no part of the identity, since a network may name it long after its data and backups were marked.
	Currency network.Currency `toml:"currency,omitempty"`
}

func madeFor(n *network.Network) MadeFor {
	m := MadeFor{Network: identity(n), Currency: n.Currency}
	for _, o := range n.Outposts {
		m.Roster = append(m.Roster, fmt.Sprintf("%s/%d", o.Name, len(o.Replicas)))
	}
	return m
}

// migrated has the roster that an earlier release kept as part of the identity.
func (m MadeFor) migrated() MadeFor {
	if m.Roster == nil {
		_, m.Roster = splitIdentity(m.Network)
	}
	return m
}

// check fails unless n is the folder's network, and agrees with the roster.
func (m MadeFor) check(n *network.Network) error {
	if id, _ := splitIdentity(m.Network); id != identity(n) {
		return fmt.Errorf("it is the wrong network file: the folder was made for [%s] and the file describes [%s]; the id, the genesis and the format never change", id, identity(n))
	}
	if m.Currency != "" && n.Currency != "" && n.Currency != m.Currency {
		return fmt.Errorf("the network's currency is %s and never changes, but the file has %s", m.Currency, n.Currency)
	}
	var names, replicas []string
	for _, member := range m.migrated().Roster {
		name, count, _ := strings.Cut(member, "/")
		names, replicas = append(names, name), append(replicas, count)
	}
	members, err := roster.Of(names)
	if err != nil {
		return fmt.Errorf("the roster in %s: %w", secretsFile, err)
	}
	if err := members.Check(n.Names()[:n.Founders()]); err != nil {
		return err
	}
	for slot, o := range n.Outposts[:n.Founders()] {
		if founded, _ := strconv.Atoi(replicas[slot]); len(o.Replicas) < founded {
			return fmt.Errorf("the network file gives %s %d replicas, and it has %s; use `meridian replica remove`", o.Name, len(o.Replicas), replicas[slot])
		}
	}
	return nil
}

// loadNetwork reads a folder's network file, and checks that the folder was made for it.
func loadNetwork(dir string, m MadeFor) (*network.Network, error) {
	path := filepath.Join(dir, NetworkFile)
	n, err := network.Load(path)
	if err != nil {
		return nil, err
	}
	if err := m.check(n); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := checkRunnable(n); err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	n.Currency = cmp.Or(n.Currency, m.Currency) // the file may be older than the name
	return n, nil
}
