package lab

import (
	"fmt"
	"path/filepath"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
)

// NameCurrency gives the network a currency for good, in the admin folder and in the replicas' folders beside it. It lists the other replicas.
func (l *Lab) NameCurrency(code network.Currency) (elsewhere []string, _ error) {
	n, err := l.Network.WithCurrency(code)
	if err != nil {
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
