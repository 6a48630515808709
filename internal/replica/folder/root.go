package folder

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strconv"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
)

// Each outpost has a root certificate of its own, which signs its replicas' certificates, and which `keys rotate --now` replaces.
// A client that trusts only that root refuses a stolen disk, whatever its TLS library.
//
// The network's authority endorses each root, and a replica shows the endorsement with its certificate.
// So replicas and admin folders need only CAFile, and can reach an outpost whose root they have not heard of.

const (
	// endorsementsFile is in an outpost's own admin folder, whose authority may have no other beneath it.
	endorsementsFile = "endorsements.pem"
	// endorsedAhead is how many generations that file covers, beyond the one in use. Each takes 700 bytes and a signature.
	endorsedAhead = 1000
)

// rootTemplate is the same in every admin folder, so two of them never disagree about a root.
func (a *Admin) rootTemplate(home entry.Outpost, oldest keyring.Generation) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: authorityName(a.Network.Name(home)), Organization: []string{a.Network.ID}, SerialNumber: fmt.Sprint(oldest)},
		NotBefore: a.Network.Genesis.Add(-backdate), NotAfter: a.Network.Genesis.Add(authorityLife),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
}

// outpostRoot is an outpost's root with its key, and the network's endorsement of it in PEM.
type outpostRoot struct {
	tls.Certificate
	endorsement []byte
}

// root gives the root for the generations from oldest on. It gives nil if the folder has no endorsement that the outpost's callers would accept.
func (a *Admin) root(home entry.Outpost, oldest keyring.Generation) (*outpostRoot, error) {
	endorsement, err := a.endorsement(home, oldest)
	if endorsement == nil {
		return nil, err
	}
	key, template := a.signerAt(home).RootKey(oldest), a.rootTemplate(home, oldest)
	template.SerialNumber = big.NewInt(1)
	// With no randomness the signature is RFC 6979's. Firefox refuses two certificates that differ and have one issuer and serial number.
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	return &outpostRoot{tls.Certificate{Leaf: leaf, PrivateKey: key}, endorsement}, err
}

func (a *Admin) endorsement(home entry.Outpost, oldest keyring.Generation) ([]byte, error) {
	if a.only != nil {
		return a.storedEndorsement(oldest)
	}
	authority, err := a.authority()
	if err != nil {
		return nil, err
	}
	if authority.Leaf.MaxPathLenZero {
		var first firstRoot
		if err := readOptional(a.firstRootPath(home), &first); err != nil || first.Oldest == 0 || oldest < first.Oldest {
			return nil, err
		}
	}
	return a.endorse(authority, home, oldest)
}

// firstRoot is kept in a network from before format 5. Its clients have a CAFile that allows no root beneath it,
// so an outpost has none until a theft there has them fetch another file.
type firstRoot struct {
	Oldest keyring.Generation `toml:"oldest"`
}

func (a *Admin) firstRootPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+".first-root.toml")
}

// allowRoot is called as an outpost's generations before oldest are ended.
func (a *Admin) allowRoot(home entry.Outpost, oldest keyring.Generation) error {
	if endorsement, err := a.endorsement(home, oldest); err != nil || endorsement != nil || a.only != nil {
		return err
	}
	if err := a.widen(); err != nil {
		return err
	}
	return WriteTOML(a.firstRootPath(home), firstRoot{oldest})
}

func (a *Admin) endorse(authority *tls.Certificate, home entry.Outpost, oldest keyring.Generation) ([]byte, error) {
	der, err := x509.CreateCertificate(rand.Reader, a.rootTemplate(home, oldest), authority.Leaf, a.signerAt(home).RootKey(oldest).Public(), authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	return encodeCertificate(der), nil
}

// storeEndorsements gives an outpost's own admin folder what it needs to replace its root, with the network's folder locked away.
func (a *Admin) storeEndorsements(dir string, home entry.Outpost, last Rotated) error {
	authority, err := a.authority()
	if err != nil {
		return err
	}
	all, err := a.endorsement(home, last.Oldest)
	if err != nil {
		return err
	}
	for g := last.Generation + 1; g <= last.Generation+endorsedAhead; g++ {
		one, err := a.endorse(authority, home, g)
		if err != nil {
			return err
		}
		all = append(all, one...)
	}
	return writeOwn(filepath.Join(dir, endorsementsFile), all)
}

// storedEndorsement finds none in a folder that a release before format 7 exported.
func (a *Admin) storedEndorsement(oldest keyring.Generation) ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(a.Dir, endorsementsFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for cert := range certificatesIn(text) {
		if cert.Subject.SerialNumber == fmt.Sprint(oldest) {
			return encodeCertificate(cert.Raw), nil
		}
	}
	return nil, err
}

// rootOf gives the oldest generation of the root that signed a replica's certificate, if an outpost's root did.
func rootOf(leaf *x509.Certificate) (_ keyring.Generation, found bool) {
	oldest, err := strconv.ParseUint(leaf.Issuer.SerialNumber, 10, 32)
	return keyring.Generation(oldest), err == nil
}

// ClientCAPath is the file that an outpost's clients should trust.
func (a *Admin) ClientCAPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+"."+CAFile)
}

// HasRoot reports whether ClientCAPath has the outpost's own root. If not, it is a copy of CAFile, with which only Meridian's clients refuse an ended certificate.
func (a *Admin) HasRoot(home entry.Outpost) bool {
	root, _ := a.currentRoot(home)
	return root != nil
}

func (a *Admin) currentRoot(home entry.Outpost) (*outpostRoot, error) {
	last, err := a.LastRotation(home)
	if err != nil {
		return nil, err
	}
	return a.root(home, last.Oldest)
}

// WriteClientCA writes the file at ClientCAPath.
func (a *Admin) WriteClientCA(home entry.Outpost) error {
	root, err := a.currentRoot(home)
	if err != nil {
		return err
	}
	if root != nil {
		return writeOwn(a.ClientCAPath(home), encodeCertificate(root.Leaf.Raw))
	}
	text, err := os.ReadFile(a.CAPath())
	if err != nil {
		return err
	}
	return writeOwn(a.ClientCAPath(home), text)
}
