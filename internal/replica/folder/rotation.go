package folder

import (
	"errors"
	"path/filepath"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/trust"
)

// Rotated is an admin folder's note of the last rotation that it made at an outpost. It holds no secret.
type Rotated struct {
	Generation keyring.Generation `toml:"generation"`
	Oldest     keyring.Generation `toml:"oldest"`
	// Offered is set during a rotation. One that is cut off may have left that generation on a disk, so it is never offered again.
	Offered keyring.Generation `toml:"offered,omitempty"`
	// Key is the one that the operator gave the command, if any.
	Key string `toml:"key,omitempty"`
	// Moving says that a move chose the generation, and has not finished.
	Moving bool `toml:"moving,omitempty"`
}

// rotatedPath names a file for each outpost, so that two can be rotated at once.
func (a *Admin) rotatedPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+".rotated.toml")
}

// LastRotation reads that note, which is zero before the first rotation.
func (a *Admin) LastRotation(home entry.Outpost) (last Rotated, err error) {
	err = readOptional(a.rotatedPath(home), &last)
	return last, err
}

func (a *Admin) noteRotation(home entry.Outpost, r Rotated) error {
	return WriteTOML(a.rotatedPath(home), r)
}

// grantingKeys is keysAt, with the word that other outposts have ended their keys, as far as this folder has done that.
// An outpost that is rebuilt from nothing would otherwise accept a neighbour's stolen keys.
func (a *Admin) grantingKeys(home entry.Outpost) (*keyring.Admin, error) {
	if err := a.checkHolds(home); err != nil {
		return nil, err
	}
	keys := a.keysAt(home)
	for _, far := range a.Held() {
		last, err := a.LastRotation(far)
		if err != nil {
			return nil, err
		}
		if founder, met := keys.Founders[a.Network.Name(far)]; met && last.Oldest > 0 {
			founder.Card, founder.Warrant = a.signerAt(far).Card(last.Oldest, last.Oldest), a.signerAt(far).Warrant(last.Oldest)
			keys.Founders[a.Network.Name(far)] = founder
		}
	}
	return keys, nil
}

// grantFor gives the keys for a replica's folder. It keeps those in the folder if they are newer, as after a rotation from another admin folder.
func (a *Admin) grantFor(dir string, home entry.Outpost) (*keyring.Grant, error) {
	keys, err := a.grantingKeys(home)
	if err != nil {
		return nil, err
	}
	last, err := a.LastRotation(home)
	newest := keys.Card(last.Generation, last.Oldest)
	inUse := newest
	if has, _ := readSecrets(dir); has.Keys != nil && has.Keys.Card.Admin == newest.Admin { // a file that can't be read is what this replaces
		newest, inUse = later(newest, has.Keys.Card), later(inUse, has.Keys.InUse)
	}
	return keys.Grant(newest, inUse), err
}

func later(a, b keyring.Card) keyring.Card {
	if b.Generation > a.Generation {
		return b
	}
	return a
}

// Rotation is a change of one outpost's keys. Each replica is given For before Commit, and
// then accepts the new keys. It is given For again after Commit, and then uses them.
type Rotation struct {
	Rotated
	admin *Admin
	home  entry.Outpost
	keys  *keyring.Admin
	inUse Rotated
}

// Rotation begins a change to the generation in next. The keys in use stay the same until Commit.
func (a *Admin) Rotation(home entry.Outpost, next Rotated) (*Rotation, error) {
	keys, err := a.grantingKeys(home)
	if err != nil {
		return nil, err
	}
	last, err := a.LastRotation(home)
	if err != nil {
		return nil, err
	}
	if next.Oldest > last.Oldest {
		if err := a.allowRoot(home, next.Oldest); err != nil {
			return nil, err
		}
	}
	last.Offered, last.Moving = max(last.Offered, next.Generation), next.Moving
	return &Rotation{next, a, home, keys, last}, a.noteRotation(home, last)
}

// For is what Replica.Install takes. It holds secrets.
func (r *Rotation) For(slot network.Slot) (keyring.Signed, error) {
	cert, err := r.admin.replicaCertificate(r.home, slot, r.Generation, r.Oldest)
	grant := r.keys.Grant(r.keys.Card(r.Generation, r.Oldest), r.keys.Card(r.inUse.Generation, r.inUse.Oldest))
	return r.keys.Sign(delivery{*grant, cert}), err
}

// Commit has the admin folder use the new keys, for its own token too, and trust no certificate that has ended with the old ones.
func (r *Rotation) Commit() error {
	if err := r.admin.useKeys(r.home, r.Rotated); err != nil {
		return err
	}
	r.inUse = r.Rotated
	if current, err := r.admin.currentToken(r.home); err != nil || current != nil && current.Generation == r.Generation {
		return err
	}
	return r.admin.RenewToken(r.home)
}

func (a *Admin) useKeys(home entry.Outpost, r Rotated) error {
	if err := a.noteRotation(home, r); err != nil {
		return err
	}
	if err := a.amendCA(func(text []byte) []byte { return trust.EndBefore(text, a.Network.Name(home), uint32(r.Oldest)) }); err != nil {
		return err
	}
	return a.WriteClientCA(home)
}

// FollowRotation has the folder use the keys that an outpost uses, if another admin folder has rotated them since this one last did.
// It also finishes a change that was cut off between the folder's note and the files that clients trust.
func (a *Admin) FollowRotation(home entry.Outpost, inUse, oldest keyring.Generation) error {
	last, err := a.LastRotation(home)
	if err != nil || inUse == 0 || inUse < last.Generation {
		return err
	}
	if oldest > last.Oldest && (int(home) < a.Network.Founders() || oldest > firstGeneration) {
		if err := a.allowRoot(home, oldest); err != nil {
			return err
		}
	}
	return a.useKeys(home, Rotated{Generation: inUse, Oldest: max(oldest, last.Oldest), Offered: last.Offered, Key: last.Key, Moving: last.Moving && inUse == last.Generation})
}

// FollowCard is FollowRotation by a card, from wherever that has come. It passes over one that no admin key in the folder has signed.
func (a *Admin) FollowCard(c keyring.Card) error {
	for home := range entry.Outpost(len(a.Network.Outposts)) {
		if a.Holds(home) && a.signerAt(home).Card(c.Generation, c.Oldest) == c {
			return a.FollowRotation(home, c.Generation, c.Oldest)
		}
	}
	return nil
}

// unheardRotations is how many rotations may have been made that no copy and no outpost in reach knows of, as in a blackout with no vault.
// It can't be huge, since a delivery has every earlier generation's secret, and an outpost's own admin folder has endorsedAhead roots.
const unheardRotations = 20

// BeyondAnyLost gives a generation for an outpost that has no replica left to ask. No disk of it has that generation's secret,
// even if another admin folder has made rotations that this one has not followed. held is the newest that a replica's folder is known to have.
func (a *Admin) BeyondAnyLost(home entry.Outpost, held keyring.Generation) (Rotated, error) {
	last, err := a.LastRotation(home)
	next := Rotated{Generation: max(last.Generation, last.Offered, held) + 1, Oldest: last.Oldest, Moving: true}
	if !last.Moving { // or else the run that was cut off has made the leap
		next.Generation += unheardRotations
	}
	return next, err
}

// NoteMoved says that the outpost may run with the keys from BeyondAnyLost, and so be rotated again.
func (a *Admin) NoteMoved(home entry.Outpost) error {
	last, err := a.LastRotation(home)
	if err != nil {
		return err
	}
	last.Moving = false
	return a.noteRotation(home, last)
}

// WriteKeys puts a replica's keys and a new certificate in a folder.
func (a *Admin) WriteKeys(dir string, home entry.Outpost, slot network.Slot) error {
	return errors.Join(a.RenewCertificate(dir, home, slot), a.WriteSecrets(dir, home, slot))
}

// ShareCA copies the admin folder's CAFile into another folder.
func (a *Admin) ShareCA(dir string) error { return a.share(dir, CAFile) }
