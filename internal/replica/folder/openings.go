package folder

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
)

const openingsFile = "genesis"

// CollectOpenings sorts and checks the accounts of a new network. It goes through the source twice,
// since counting millions of accounts is much quicker than growing a list of them.
func CollectOpenings(n *network.Network, source iter.Seq2[network.Opening, error]) ([]network.Opening, error) {
	count := 0
	for _, err := range source {
		if count++; err != nil {
			break
		}
	}
	openings := make([]network.Opening, 0, count)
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
	data := make([]byte, 0, 32*len(openings))
	for _, o := range openings {
		data = wire.Bytes(wire.Int(wire.Uint(data, o.Account), o.Balance), o.Name)
	}
	return disk.WriteFile(vfs.Default, filepath.Join(dir, openingsFile), version, data)
}

// readOpenings reads the file afresh each time that it is gone through.
func readOpenings(dir string) network.Openings {
	return func(yield func(network.Opening, error) bool) {
		var content *io.SectionReader
		f, err := os.Open(filepath.Join(dir, openingsFile))
		if err == nil {
			defer f.Close()
			content, err = disk.CheckFile(f, version)
		}
		if err == nil {
			err = decodeOpenings(content, yield)
		}
		if err != nil {
			yield(network.Opening{}, explainOpenings(err))
		}
	}
}

func explainOpenings(err error) error {
	return fmt.Errorf("%w; the file %q is the same in every folder of a network, so copy it from another", err, openingsFile)
}

// decodeOpenings holds only a part of the file at a time, since that has 25 bytes for each account.
func decodeOpenings(content *io.SectionReader, yield func(network.Opening, error) bool) error {
	const longest = 3*binary.MaxVarintLen64 + entry.MaxMemoBytes
	for at, buf := int64(0), make([]byte, min(content.Size(), 256<<10)); at < content.Size(); {
		n, err := content.ReadAt(buf, at)
		last := at+int64(n) == content.Size()
		if err != nil && !last {
			return err
		}
		r, text := wire.Reader{Rest: buf[:n]}, string(buf[:n]) // the names share one string
		for len(r.Rest) > longest || last && len(r.Rest) > 0 {
			o := network.Opening{Account: entry.Account(r.Below(1 << 32)), Balance: entry.Amount(r.Int())}
			length := len(r.Bytes())
			if o.Name = text[n-len(r.Rest)-length:][:length]; r.Err() != nil || !yield(o, nil) {
				return r.Err()
			}
		}
		at += int64(n - len(r.Rest))
	}
	return nil
}

// linkOpenings gives a folder of an emulated network a hard link to a large genesis, and reports whether it has one.
// Copies on the same disk would only take time and room.
func (a *Admin) linkOpenings(dir string) bool {
	const large = 16 << 20
	from, to := filepath.Join(a.Dir, openingsFile), filepath.Join(dir, openingsFile)
	source, err := os.Stat(from)
	if err != nil || source.Size() < large || a.Network.Emulator == nil || filepath.Dir(dir) != a.Root() {
		return false
	}
	_ = os.Link(from, to) // it may be there already
	linked, err := os.Stat(to)
	return err == nil && os.SameFile(source, linked)
}
