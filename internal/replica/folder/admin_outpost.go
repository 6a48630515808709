package folder

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
)

// outpostSecrets is all that the upkeep of one outpost needs. It opens nothing at another outpost but the links between the two.
type outpostSecrets struct {
	Outpost  string         `toml:"outpost"`
	AdminKey keyring.Secret `toml:"admin_key"`
	// TokenKey and LinkKeys are those of generation 0.
	TokenKey keyring.Secret             `toml:"token_key"`
	LinkKeys map[string]keyring.Secret  `toml:"link_keys"`
	Founders map[string]keyring.Founder `toml:"founders"`
}

// Holds reports whether the folder has an outpost's admin key.
func (a *Admin) Holds(home entry.Outpost) bool {
	return a.only == nil || a.only.Outpost == a.Network.Name(home)
}

// Whole reports whether this is the network's admin folder, and not an outpost's own.
func (a *Admin) Whole() bool { return a.only == nil }

// Held lists the outposts whose admin keys the folder has.
func (a *Admin) Held() (held []entry.Outpost) {
	for home := range a.Network.Active().All() {
		if a.Holds(home) {
			held = append(held, home)
		}
	}
	return held
}

func (a *Admin) checkHolds(home entry.Outpost) error {
	if !a.Holds(home) {
		return fmt.Errorf("%s is the admin folder of %s alone, and has no keys for %s", a.Dir, a.only.Outpost, a.Network.Name(home))
	}
	return nil
}

// signerAt is keysAt without the founders, which take time to work out.
func (a *Admin) signerAt(home entry.Outpost) *keyring.Admin {
	name := a.Network.Name(home)
	if a.only != nil {
		return &keyring.Admin{Network: a.Network.ID, Outpost: name, Key: a.only.AdminKey, First: a.only.TokenKey}
	}
	return &keyring.Admin{Network: a.Network.ID, Outpost: name, Key: a.derive("admin " + name), First: a.derive("token " + name)}
}

// keysAt makes the generations of an outpost that the folder Holds.
func (a *Admin) keysAt(home entry.Outpost) *keyring.Admin {
	keys := a.signerAt(home)
	if a.only != nil {
		keys.Founders = a.only.Founders
		return keys
	}
	for far := range entry.Outpost(len(a.Network.Outposts)) {
		if far != home {
			keys.Meet(a.signerAt(far))
		}
	}
	return keys
}

// secretsAt has a key for every link that home could have, so that adding one takes only the network file.
func (a *Admin) secretsAt(home entry.Outpost) *outpostSecrets {
	if a.only != nil {
		return a.only
	}
	keys := a.keysAt(home)
	own := &outpostSecrets{Outpost: keys.Outpost, AdminKey: keys.Key, TokenKey: keys.First, LinkKeys: map[string]keyring.Secret{}, Founders: keys.Founders}
	for far := range entry.Outpost(len(a.Network.Outposts)) {
		for _, id := range []network.LinkID{{From: home, To: far}, {From: far, To: home}} {
			if name := a.Network.FormatLink(id); far != home && int(max(far, home)) < a.Network.Founders() { // a newcomer's keys come from cards
				own.LinkKeys[name] = a.derive("link " + name)
			}
		}
	}
	return own
}

// Export writes an admin folder for one outpost alone. It overwrites nothing, and dir appears only once it is whole.
func (a *Admin) Export(dir string, home entry.Outpost) error {
	if a.only != nil {
		return fmt.Errorf("%s is the admin folder of %s alone already; copy it if you need another", a.Dir, a.only.Outpost)
	}
	if _, err := os.Lstat(dir); err == nil {
		return fmt.Errorf("%s exists already; choose another folder", dir)
	}
	last, err := a.LastRotation(home)
	if err != nil {
		return err
	}
	old, err := a.tokenClaims(home)
	if err != nil {
		return err
	}
	own := &Admin{Dir: dir + ".unfinished", Network: a.Network, madeFor: a.madeFor, only: a.secretsAt(home), named: a.named}
	if err := a.writeFolder(own.Dir, adminSecrets{MadeFor: a.madeFor, Named: a.named, Only: own.only}, a.sharedFiles()); err != nil {
		return err
	}
	if err := errors.Join(a.delegate(own.Dir, home, last), own.noteRotation(home, last), own.WriteClientCA(home), own.RenewTokenFor(home, old.Life)); err != nil {
		return err
	}
	if err := os.Rename(own.Dir, dir); err != nil {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

// delegate puts in a folder an authority whose certificates only one outpost's replicas accept, and the endorsements of that outpost's roots.
func (a *Admin) delegate(dir string, home entry.Outpost, last Rotated) error {
	if err := a.widen(); err != nil {
		return err
	}
	root, err := a.authority()
	if err != nil {
		return err
	}
	cert, key, err := issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: authorityName(a.Network.Name(home))},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, time.Until(root.Leaf.NotAfter), root)
	if err != nil {
		return err
	}
	return errors.Join(a.share(dir, CAFile), writeOwn(filepath.Join(dir, authorityFile), slices.Concat(cert, key)), a.storeEndorsements(dir, home, last))
}

// ClientsNeedNewCA reports whether the network was founded with a CAFile that accepts no certificate from an outpost's own admin folder.
func (a *Admin) ClientsNeedNewCA() bool { return !a.named }
