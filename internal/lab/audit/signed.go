package audit

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// IsSigned reports whether a text begins as every JWS does.
func IsSigned(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), "eyJ") }

// KeySource gives the network's keys. It is asked only if something is signed.
type KeySource func() (*receipt.Keys, error)

// SignedCheckpoint checks a checkpoint's signature, or a final receipt's.
func SignedCheckpoint(jws string, source KeySource) (*Checkpoint, error) {
	keys, err := source()
	if err != nil {
		return nil, err
	}
	c, err := keys.Checkpoint(jws)
	if err != nil {
		return nil, err
	}
	hash, err := ParseHash(c.Hash)
	return &Checkpoint{entry.Position(c.Position), hash}, err
}

// readSigned reads a signed receipt from each line that is not blank.
func readSigned(source io.Reader, n *network.Network, keySource KeySource) (all Receipts, _ error) {
	keys, err := keySource()
	if err != nil {
		return all, err
	}
	lines := bufio.NewScanner(source)
	for count := 1; lines.Scan(); count++ {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		r, err := keys.Receipt(lines.Text(), n.Names()...) // the history itself is compared with it
		if err == nil {
			err = all.addSigned(r, n)
		}
		if err != nil {
			return Receipts{}, fmt.Errorf("line %d: %w", count, err)
		}
	}
	return all, lines.Err()
}

func (all *Receipts) addSigned(s *receipt.Receipt, n *network.Network) error {
	r := Receipt{acceptedAt: s.AcceptedAt, releaseAt: s.ReleaseAt}
	err := receiptText{"id": s.ID, "from": s.From, "to": s.To, "amount_minor": fmt.Sprint(s.AmountMinor), "memo": s.Memo}.parse(n, &r)
	if all.Payments = append(all.Payments, r); err != nil || s.Position == 0 {
		return err
	}
	hash, err := ParseHash(s.Hash)
	all.Checkpoints = append(all.Checkpoints, Checkpoint{entry.Position(s.Position), hash})
	return err
}
