package folder

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

const openingsFile = "genesis"

// CollectOpenings sorts and checks the accounts of a new network.
func CollectOpenings(n *network.Network, source iter.Seq2[network.Opening, error]) ([]network.Opening, error) {
	var openings []network.Opening
	var funded [entry.MaxOutposts]entry.Amount
	for o, err := range source {
		if err != nil {
			return nil, err
		}
		home := o.Account.Home()
		switch {
		case o.Account.None() || int(home) >= len(n.Outposts):
			return nil, fmt.Errorf("the account of %q is not in this network", o.Name)
		case o.Balance < 0:
			return nil, fmt.Errorf("%s has a negative opening balance", n.FormatAccount(o.Account))
		case o.Balance > entry.MaxAmount-funded[home]:
			return nil, fmt.Errorf("the opening balances at %s add up to more than the limit of %d minor units", n.Name(home), entry.MaxAmount)
		case !entry.ValidText(o.Name):
			return nil, fmt.Errorf("the name of %s must be UTF-8 text of at most %d characters", n.FormatAccount(o.Account), entry.MaxMemoRunes)
		}
		funded[home] += o.Balance
		openings = append(openings, o)
	}
	slices.SortFunc(openings, func(a, b network.Opening) int { return cmp.Compare(a.Account, b.Account) })
	for i := 1; i < len(openings); i++ {
		if openings[i].Account == openings[i-1].Account {
			return nil, fmt.Errorf("%s is listed twice", n.FormatAccount(openings[i].Account))
		}
	}
	return openings, nil
}

func writeOpenings(dir string, openings []network.Opening) error {
	var data []byte
	for _, o := range openings {
		data = wire.Bytes(wire.Int(wire.Uint(data, o.Account), o.Balance), o.Name)
	}
	return disk.WriteFile(vfs.Default, filepath.Join(dir, openingsFile), version, data)
}

// readOpenings reads the file afresh each time that it is gone through.
func readOpenings(dir string) network.Openings {
	return func(yield func(network.Opening, error) bool) {
		data, err := disk.ReadFile(vfs.Default, filepath.Join(dir, openingsFile), version)
		if err != nil {
			yield(network.Opening{}, explainOpenings(err))
			return
		}
		decodeOpenings(data)(yield)
	}
}

func explainOpenings(err error) error {
	return fmt.Errorf("%w; the file %q is the same in every folder of a network, so copy it from another", err, openingsFile)
}

func decodeOpenings(data []byte) network.Openings {
	return func(yield func(network.Opening, error) bool) {
		for r := (wire.Reader{Rest: data}); len(r.Rest) > 0; {
			o := network.Opening{Account: entry.Account(r.Below(1 << 32)), Balance: entry.Amount(r.Int()), Name: string(r.Bytes())}
			if !yield(o, r.Err()) || r.Err() != nil {
				return
			}
		}
	}
}
