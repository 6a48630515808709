package lab

import (
	"context"
	"fmt"
	"path/filepath"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/replica/folder"
)

// NameCurrency gives the network a currency for good, in the admin folder and in the replicas' folders beside it. It lists the other replicas.
func (l *Lab) NameCurrency(ctx context.Context, code network.Currency) (elsewhere []string, _ error) {
	n, err := l.Network.WithCurrency(code)
	if err != nil {
		return nil, err
	}
	if err := l.checkReadsCurrency(ctx); err != nil {
		return nil, err
	}
	if err := l.Admin.SetNetwork(n); err != nil {
		return nil, err
	}
	l.Network = n
	for _, r := range l.Replicas() {
		if !r.Here() {
			elsewhere = append(elsewhere, r.Name)
		}
		if r.Dir != "" {
			if err := nameCurrencyIn(r.Dir, code); err != nil {
				return nil, fmt.Errorf("%s: %w", r.Name, err)
			}
		}
	}
	return elsewhere, nil
}

// checkReadsCurrency fails if an outpost with a replica that runs here is not in format 7 yet. The sixth release can't read a file with a currency.
func (l *Lab) checkReadsCurrency(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	for _, r := range l.Replicas() {
		if r.Dir == "" || r.PID() == 0 {
			continue
		}
		s, err := l.Status(ctx, r)
		if err != nil {
			return fmt.Errorf("%s runs, but doesn't say which release: %w", r.Name, err)
		}
		if all := s.GetOutposts(); int(r.Home) >= len(all) || all[r.Home].GetReadsFormat() < uint32(formats.V7) {
			return fmt.Errorf("upgrade every replica of %s first, since the sixth release can't read a network file that has a currency; nothing was changed", l.Network.Name(r.Home))
		}
	}
	return nil
}

// nameCurrencyIn keeps the rest of a folder's network file, which may know of replicas that the admin folder's does not.
func nameCurrencyIn(dir string, code network.Currency) error {
	n, err := network.Load(filepath.Join(dir, folder.NetworkFile))
	if err == nil {
		n, err = n.WithCurrency(code)
	}
	if err != nil {
		return err
	}
	return folder.WriteNetwork(dir, n)
}
