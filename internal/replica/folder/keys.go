package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// knownFile has a replica's keyring.Known. It is outside the data, so that a restore brings no ended key back.
const knownFile = "known-keys"

// openRing makes the replica's keyring from its secrets, and from what it had learned.
func (r *Replica) openRing() (err error) {
	n := r.Network
	secrets := keyring.Secrets{Network: n.ID, Outpost: r.secrets.Outpost, First: r.secrets.TokenKey, Links: map[string]keyring.LinkSecrets{}, Grant: r.secrets.Keys}
	for far := range entry.Outpost(len(n.Outposts)) {
		to, hasTo := r.secrets.LinkKeys[n.FormatLink(network.LinkID{From: r.Home, To: far})]
		from, hasFrom := r.secrets.LinkKeys[n.FormatLink(network.LinkID{From: far, To: r.Home})]
		if hasTo || hasFrom {
			secrets.Links[n.Name(far)] = keyring.LinkSecrets{To: to, From: from}
		}
	}
	for _, l := range n.Links {
		if l.From != r.Home && l.To != r.Home {
			continue
		}
		far := l.From + l.To - r.Home
		_, founded := secrets.Links[n.Name(far)]
		fromCards := secrets.Grant != nil || int(far) >= n.Founders()
		if _, ok := r.secrets.LinkKeys[n.FormatLink(l.ID())]; !ok && (founded || !fromCards) {
			return fmt.Errorf("it has no key for the link %s, which the network file lists; `meridian certs renew` writes a file that has it", n.FormatLink(l.ID()))
		}
	}
	for _, far := range n.Names()[:n.Founders()] { // they come last in the file, and every admin folder knows them all
		if g := secrets.Grant; g != nil && far != secrets.Outpost && g.Founders[far].Proof == (keyring.Secret{}) {
			return fmt.Errorf("it is cut short, and lacks the keys of %s; `meridian certs renew` writes a whole file", far)
		}
	}
	if r.Keys, err = keyring.New(secrets); err != nil {
		return err
	}
	// A damaged file is written again from what the ledger and the other replicas know.
	var known keyring.Known
	if content, err := disk.ReadFile(vfs.Default, filepath.Join(r.Dir, knownFile), version); err == nil && json.Unmarshal(content, &known) == nil {
		r.Keys.Merge(known)
	}
	return nil
}

// SaveKnown keeps what the replica has learned of keys, for its next start.
func (r *Replica) SaveKnown(known keyring.Known) error {
	return r.saveJSON(knownFile, known.WithFormer())
}

// delivery is what an admin folder sends to one replica in a rotation.
type delivery struct {
	Grant keyring.Grant
	// Certificate is the content of CertFile.
	Certificate []byte
}

// ErrKeysRefused says that a delivery of keys is not from the outpost's admin folder, or not for this replica, or out of date.
var ErrKeysRefused = errors.New("the replica refuses these keys")

// Install puts what Rotation.For made into the replica's folder, and into use.
func (r *Replica) Install(signed keyring.Signed) error {
	r.installing.Lock()
	defer r.installing.Unlock()
	d, err := r.open(signed)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrKeysRefused, err)
	}
	secrets, err := readSecrets(r.Dir)
	if err != nil {
		return err
	}
	if inUse := r.Keys.View().Known[secrets.Outpost].Newest(); inUse.Generation > d.Grant.InUse.Generation {
		d.Grant.InUse = inUse
	}
	secrets.Keys = &d.Grant
	if err := WriteTOML(filepath.Join(r.Dir, secretsFile), secrets); err != nil {
		return err
	}
	if err := writeOwn(filepath.Join(r.Dir, CertFile), d.Certificate); err != nil {
		return err
	}
	r.TLS.certificate() // takes the file up before an older one can be copied over it
	return r.Keys.Take(&d.Grant)
}

// open checks a delivery. A folder from before format 5 names no admin key, and there
// the certificate is the proof: no replica's disk can make one for a new generation.
func (r *Replica) open(signed keyring.Signed) (d delivery, _ error) {
	if err := signed.Peek(&d); err != nil {
		return d, err
	}
	if !signed.By(d.Grant.Card) {
		return d, errors.New("its signature is wrong")
	}
	cert, err := r.TLS.vet(d.Certificate, d.Grant.Card.Oldest)
	if err != nil {
		return d, err
	}
	if g := generationOf(cert.Leaf); g == 0 || g != d.Grant.Card.Generation {
		return d, errors.New("its certificate is not of the new generation")
	}
	return d, r.Keys.Check(&d.Grant)
}
