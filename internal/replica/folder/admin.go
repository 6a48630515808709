package folder

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/trust"
)

// ErrNoNetwork says that a folder holds no network.
var ErrNoNetwork = errors.New("no network")

// Admin is the operator's folder. It holds the certificate authority and the
// seed of every key, or else one outpost's part of those. It belongs on no replica's machine.
type Admin struct {
	Dir     string // absolute
	Network *network.Network
	madeFor MadeFor
	seed    keyring.Secret
	// only is set, in place of the seed, in an outpost's own admin folder.
	only  *outpostSecrets
	named bool
}

type adminSecrets struct {
	MadeFor
	Seed *keyring.Secret `toml:"seed,omitempty"`
	// Named says that every replica's folder has always named its outpost's admin key.
	Named bool            `toml:"admin_keys_named,omitempty"`
	Only  *outpostSecrets `toml:"only,omitempty"`
}

// LoadAdmin reads an admin folder, given either itself or the folder that Create filled.
func LoadAdmin(dir string) (*Admin, error) {
	root, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if !HasSecrets(root) {
		root = AdminDir(root)
	}
	var secrets adminSecrets
	if err := readOptional(filepath.Join(root, secretsFile), &secrets); err != nil {
		return nil, err
	}
	if secrets.Seed == nil && secrets.Only == nil {
		return nil, fmt.Errorf("%w in %s", ErrNoNetwork, dir)
	}
	n, err := loadNetwork(root, secrets.MadeFor)
	if err != nil {
		return nil, err
	}
	return &Admin{Dir: root, Network: n, madeFor: secrets.migrated(), seed: *cmp.Or(secrets.Seed, new(keyring.Secret)), only: secrets.Only, named: secrets.Named}, nil
}

// Root is the folder that holds the admin folder, and the others until they are moved.
func (a *Admin) Root() string { return filepath.Dir(a.Dir) }

func (a *Admin) derive(purpose string) (k keyring.Secret) {
	mac := hmac.New(sha256.New, a.seed[:])
	mac.Write([]byte(purpose))
	mac.Sum(k[:0])
	return k
}

// EmulatorToken opens the emulator's control endpoint.
func (a *Admin) EmulatorToken() string {
	k := a.derive("emulator")
	return hex.EncodeToString(k[:])
}

// CAPath is the file with the network's authority, by which the folder knows every outpost's replicas.
func (a *Admin) CAPath() string { return filepath.Join(a.Dir, CAFile) }

// CA reads that certificate.
func (a *Admin) CA() (*x509.CertPool, error) {
	config, err := trust.Load(a.CAPath())
	if err != nil {
		return nil, err
	}
	return config.RootCAs, nil
}

// TokenPath is the file with an outpost's operator token.
func (a *Admin) TokenPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+".token")
}

// Token reads an outpost's operator token.
func (a *Admin) Token(home entry.Outpost) (string, error) { return ReadToken(a.TokenPath(home)) }

// ReadToken reads a file that holds one token.
func ReadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the token: %w", err)
	}
	fields := strings.Fields(strings.TrimPrefix(string(text), "\ufeff"))
	if len(fields) != 1 {
		return "", fmt.Errorf("%s must hold one token and nothing else", path)
	}
	return fields[0], nil
}

// Openings reads the accounts that the network began with.
func (a *Admin) Openings() ([]network.Opening, error) {
	return CollectOpenings(a.Network, readOpenings(a.Dir))
}

// EachOpening goes through the same accounts, without holding them in memory.
func (a *Admin) EachOpening() network.Openings { return readOpenings(a.Dir) }

// SetNetwork changes the admin folder's addresses, links, leads or speed, or names its currency. The
// other folders get the change when they are written again.
func (a *Admin) SetNetwork(n *network.Network) error {
	if err := a.madeFor.check(n); err != nil {
		return fmt.Errorf("the network in %s can't take this file: %w", a.Root(), err)
	}
	if err := checkRunnable(n); err != nil {
		return err
	}
	n.Currency = cmp.Or(n.Currency, a.Network.Currency)
	if err := WriteNetwork(a.Dir, n); err != nil {
		return err
	}
	if a.Network = n; n.Currency == a.madeFor.Currency {
		return nil
	}
	return a.fixCurrency(n.Currency)
}

// fixCurrency keeps any later network file from naming another currency, here and in the folders that are written from here.
func (a *Admin) fixCurrency(c network.Currency) error {
	var secrets adminSecrets
	path := filepath.Join(a.Dir, secretsFile)
	if err := ReadTOML(path, &secrets); err != nil {
		return err
	}
	secrets.Currency, a.madeFor.Currency = c, c
	return WriteTOML(path, secrets)
}

// WriteReplica writes or rewrites all of a replica's folder but its data. With
// no data, the replica joins its outpost as an empty one.
func (a *Admin) WriteReplica(dir string, home entry.Outpost, slot network.Slot) error {
	secrets, err := a.secretsOf(dir, home, slot)
	if err != nil {
		return err
	}
	if err := a.writeFolder(dir, secrets, a.sharedFiles()); err != nil {
		return err
	}
	return a.RenewCertificate(dir, home, slot)
}

// sharedFiles are those that a replica's folder has in common with an admin folder.
func (a *Admin) sharedFiles() []string {
	if a.Network.Emulator != nil {
		return []string{NetworkFile, openingsFile, anchorFile}
	}
	return []string{NetworkFile, openingsFile}
}

func (a *Admin) secretsOf(dir string, home entry.Outpost, slot network.Slot) (replicaSecrets, error) {
	grant, err := a.grantFor(dir, home)
	if err != nil {
		return replicaSecrets{}, err
	}
	own := a.secretsAt(home)
	return replicaSecrets{MadeFor: a.madeFor, Outpost: own.Outpost, Replica: slot.Number(), TokenKey: own.TokenKey, LinkKeys: own.LinkKeys, Keys: grant}, nil
}

// WriteSecrets puts a replica's keys in its folder. Releases up to format 3 wrote only those of the listed links.
func (a *Admin) WriteSecrets(dir string, home entry.Outpost, slot network.Slot) error {
	secrets, err := a.secretsOf(dir, home, slot)
	if err != nil {
		return err
	}
	return WriteTOML(filepath.Join(dir, secretsFile), secrets)
}

// RenewCertificate puts a new certificate in a replica's folder. A replica
// that is running from there uses it from its next handshake.
func (a *Admin) RenewCertificate(dir string, home entry.Outpost, slot network.Slot) error {
	grant, err := a.grantFor(dir, home)
	if err != nil {
		return err
	}
	if err := a.makeFolder(dir); err != nil {
		return err
	}
	cert, err := a.replicaCertificate(home, slot, grant.Card.Generation, grant.InUse.Oldest)
	if err != nil {
		return err
	}
	return a.writeCertificate(dir, cert)
}

// WriteEmulator writes or rewrites the emulator's folder.
func (a *Admin) WriteEmulator(dir string) error {
	if a.only != nil {
		return fmt.Errorf("%s is the admin folder of %s alone, and has no keys for the emulator", a.Dir, a.only.Outpost)
	}
	secrets := emulatorSecrets{MadeFor: a.madeFor, Token: a.EmulatorToken()}
	if err := a.writeFolder(dir, secrets, []string{NetworkFile}); err != nil {
		return err
	}
	cert, err := a.certificate(emulatorName, a.Network.Emulator.Control, 0)
	if err != nil {
		return err
	}
	return a.writeCertificate(dir, cert)
}

// makeFolder makes a folder if there is none. One that root makes belongs to the admin folder's owner.
func (a *Admin) makeFolder(dir string) error {
	_, missing := os.Stat(dir)
	if err := makeDir(dir); err != nil || missing == nil {
		return err
	}
	return ownLike(dir, a.Dir)
}

func (a *Admin) writeFolder(dir string, secrets any, shared []string) error {
	if err := a.makeFolder(dir); err != nil {
		return err
	}
	for _, name := range shared {
		if name == openingsFile && a.linkOpenings(dir) {
			continue
		}
		if err := a.share(dir, name); err != nil {
			return err
		}
	}
	return WriteTOML(filepath.Join(dir, secretsFile), secrets)
}

// share copies one of the admin folder's files into another folder.
func (a *Admin) share(dir, name string) error {
	content, err := os.ReadFile(filepath.Join(a.Dir, name))
	if err != nil {
		return err
	}
	return writeOwn(filepath.Join(dir, name), content)
}

// AdminIn gives the admin folder in dir, or nil if that holds none of n.
func AdminIn(dir string, n *network.Network) *Admin {
	if admin, err := LoadAdmin(dir); err == nil && admin.Network.ID == n.ID {
		return admin
	}
	return nil
}
