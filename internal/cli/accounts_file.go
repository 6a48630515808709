package cli

import (
	"context"
	"fmt"
	"iter"
	"os"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet"
)

// accountsFile yields the rows of a sheet with the columns account, name and balance.
func accountsFile(ctx context.Context, path string, n *network.Network) iter.Seq2[network.Opening, error] {
	return func(yield func(network.Opening, error) bool) {
		openings, err := whileWanted(ctx, func() ([]network.Opening, error) { return readAccounts(path, n) })
		if err != nil {
			yield(network.Opening{}, fmt.Errorf("accounts file %s: %w", path, err))
			return
		}
		network.Listed(openings)(yield)
	}
}

func readAccounts(path string, n *network.Network) ([]network.Opening, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return sheet.Accounts(f, n)
}
