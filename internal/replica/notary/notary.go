// Package notary signs receipts and checkpoints (R35). It signs only when it is asked, so no payment waits for it.
//
// It vouches for nothing that the loss of one outpost's disks could take back. It signs with the newest of the outpost's keys
// that the ledger lists, so the command that lists the next key marks how far the earlier ones can have signed.
package notary

import (
	"crypto"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/signers"
	"meridian.example/meridian/internal/replica/status"
)

// Why nothing is signed.
var (
	ErrOneCopy   = errors.New("neither the vault nor another outpost is known to have that yet, so a restore could lose it; ask again later")
	ErrChanging  = errors.New("the outpost is changing its keys, or this replica lacks the new ones; ask again")
	ErrOldFormat = errors.New("receipts are signed once every replica of the outpost runs this release")
	ErrNoWarrant = errors.New("this outpost's keys are from before it signed receipts; an operator must run `meridian keys rotate` once")
	ErrLeft      = errors.New("this outpost has retired, and signs nothing more; ask another")
	ErrNoHolder  = errors.New("this outpost has no vault and no other outpost to hold a second copy, so it signs nothing; an operator must give it a vault")
)

// Config is what a Notary needs of its replica.
type Config struct {
	Home entry.Outpost
	Ring *keyring.Ring
	// Network has the outposts and the currency as they are now.
	Network func() *network.Network
	// Outposts gives the newest status of each.
	Outposts func() []status.Outpost
	// InVault reports whether a restore from the vault would have the command at an index.
	InVault  func(index uint64) bool
	HasVault func() bool
	Leading  func() bool
	Commit   func(ledger.Control, func(error))
}

// Notary is safe for concurrent use, except that one loop must call Keep.
type Notary struct {
	*Config
	copies copies
	lister lister
}

// New makes a Notary.
func New(c *Config) *Notary { return &Notary{c, copies{Config: c}, lister{Config: c}} }

// Keep must be called several times a second, with the replica's ledger or nil.
func (n *Notary) Keep(l *ledger.Ledger) {
	if l != nil && l.Format() >= ledger.Format7 {
		n.copies.follow(l)
		n.lister.keep(l)
	}
}

// News is for the outpost's status.
func (n *Notary) News() signers.News { return n.lister.told() }

// Receipt signs for a payment that was read from l. It is "final" only if its position is as safe as the payment.
// The caller must confirm l before it passes on the result.
func (n *Notary) Receipt(l *ledger.Queries, row *ledger.Row) (*api.SignedReceipt, error) {
	act, err := n.begin(l, row.Outpost)
	if err != nil {
		return nil, err
	}
	net := n.Network()
	if !act.covers(row) {
		return nil, fmt.Errorf("%s is accepted, but %w", net.FormatID(row.ID()), ErrOneCopy)
	}
	r := receipt.Receipt{
		Checkpoint: act.head, ID: net.FormatID(row.ID()), State: api.StateAccepted, From: net.FormatAccount(row.From), To: net.FormatAccount(row.To),
		AmountMinor: int64(row.Amount), Currency: string(net.Currency), Memo: row.Memo, AcceptedAt: row.AcceptedAt.UTC(), DateInDoubt: row.DateInDoubt(entry.TimeOf(net.Genesis)),
		EndToEndID: row.Details.EndToEndID, Remittance: row.Details.Remittance,
	}
	uetr, _ := row.Details.UETR.AppendText(nil) // it can't fail
	if r.UETR = string(uetr); row.Dated() {
		r.ReleaseAt = row.ReleaseAt().UTC()
	}
	if of := row.RefundOf(); of != (entry.ID{}) {
		r.RefundOf, r.ReturnReason = net.FormatID(of), row.ReturnReason().String()
	}
	if row.Position != 0 && row.Position <= act.safe.position {
		if r.State, err = api.StateFinal, place(l, &r.Checkpoint, row.Position); err != nil {
			return nil, err
		}
	}
	jws, err := r.Sign(uint32(act.generation), act.key)
	return &api.SignedReceipt{Jws: jws, State: r.State}, err
}

// Checkpoint signs the last position that is safe. The caller must confirm l before it passes on the result.
func (n *Notary) Checkpoint(l *ledger.Queries) (*api.SignedCheckpoint, error) {
	act, err := n.begin(l, n.Home)
	if err != nil {
		return nil, err
	} else if act.safe.position == 0 {
		return nil, fmt.Errorf("no position of the history is signed, since %w", ErrOneCopy)
	} else if err := place(l, &act.head, act.safe.position); err != nil {
		return nil, err
	}
	jws, err := act.head.Sign(uint32(act.generation), act.key)
	return &api.SignedCheckpoint{Jws: jws, Position: act.head.Position, Hash: act.head.Hash}, err
}

func place(l *ledger.Queries, c *receipt.Checkpoint, position entry.Position) error {
	hash, _, err := l.HashAt(position)
	c.Position, c.Hash = uint64(position), hash.String()
	return err
}

// act is one signing.
type act struct {
	at         *ledger.Summary
	safe       safe
	head       receipt.Checkpoint
	generation keyring.Generation
	key        crypto.Signer
}

// covers reports whether a row is safe, and within what the summary shows. The key's limit will be a later summary.
func (a *act) covers(row *ledger.Row) bool {
	at := a.at
	shown := int(row.Outpost) < len(at.Usable) && row.Number <= at.View.Count(row.Outpost) && at.Closings.Name(row.Outpost, row.Number) == row.ID() && row.AcceptedAt <= at.Reading
	return shown && (row.Number <= a.safe.vaulted || row.Stamp <= a.safe.stamp)
}

// begin takes the summary before it chooses the key. So the summary is no later than the command that replaces that key.
func (n *Notary) begin(l *ledger.Queries, stream entry.Outpost) (*act, error) {
	at, net, keys := l.Summary(), n.Network(), n.Ring.View()
	listed := listIn(l).Of(n.Home).Last()
	generation := listed.Card.Generation
	inFolder := func(g keyring.Generation) bool {
		return slices.ContainsFunc(keys.Cards(net.Name(n.Home)), func(c keyring.Warranted) bool { return c.Card.Generation == g && c.Warrant != keyring.Warrant{} })
	}
	switch {
	case l.Format() < ledger.Format7:
		return nil, ErrOldFormat
	case at.Roster.Left.Has(n.Home): // the date of its last entry is its keys' limit
		return nil, ErrLeft
	case generation < keys.InUse || generation > keys.Held:
		return nil, ErrChanging
	case listed.Warrant == keyring.Warrant{} && !inFolder(generation), generation < firstSigner(net, n.Home):
		return nil, ErrNoWarrant
	case listed.Warrant == keyring.Warrant{} && generation > 0:
		return nil, ErrChanging
	case !n.HasVault() && net.Active() == 1<<n.Home:
		return nil, ErrNoHolder
	}
	head := receipt.Checkpoint{Network: net.ID, Outpost: net.Name(n.Home), SignedAt: at.Reading.UTC(), Restores: len(at.Closings.FirstIDs())}
	return &act{at, n.copies.safe(at, stream), head, generation, keys.Signer(generation)}, nil
}

func listIn(l *ledger.Queries) (list signers.List) {
	signers.Part.Read(l, func(s *signers.State) { list = s.List })
	return list
}
