package folder

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/trust"
)

// CertFile holds a certificate and its key together, so that one rename renews both.
const CertFile = "tls.pem"

// TLS makes the TLS settings of one process. They pick up a renewed
// certificate at the next handshake, with no restart.
type TLS struct {
	path    string
	roots   *x509.CertPool
	name    string // that peers expect the certificate to carry
	host    string // and that clients do
	outpost string
	keys    *keyring.Ring // nil in the emulator

	mu   sync.Mutex
	text []byte
	cert *tls.Certificate
}

// peerName is the name that a replica's certificate carries besides its hosts.
// It ties the certificate to one slot of one outpost, wherever that runs.
func peerName(outpost string, slot network.Slot) string {
	return fmt.Sprintf("replica-%d%s", slot+1, trust.Domain(outpost))
}

// emulatorName is the name that the emulator's certificate carries besides its host.
const emulatorName = "emulator.meridian.invalid"

// loadRoots reads the authority that a replica trusts. Releases before format 5 made an authority that allows no other beneath it.
// A replica overlooks that, so that it can take up certificates from its outpost's own authority, which verify insists on.
func loadRoots(path string) (*x509.CertPool, error) {
	if _, err := trust.Load(path); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	roots := x509.NewCertPool()
	for root := range certificatesIn(text) {
		root.MaxPathLen = 1
		roots.AddCert(root)
	}
	return roots, err
}

func loadTLS(dir, name, address, outpost string) (*TLS, error) {
	roots, err := loadRoots(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address)
	t := &TLS{path: filepath.Join(dir, CertFile), roots: roots, name: name, host: host, outpost: outpost}
	return t, t.reload()
}

func (t *TLS) reload() error {
	text, err := os.ReadFile(t.path)
	if err != nil || t.cert != nil && bytes.Equal(text, t.text) {
		return err
	}
	cert, err := tls.X509KeyPair(text, text)
	if err == nil {
		err = t.admit(&cert)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", t.path, err)
	}
	t.text, t.cert = text, &cert
	return nil
}

// admit refuses another process's certificate, and a renewal that peers or clients would refuse where they accept the one in use.
// A start overlooks the dates and the host. A replica that clients can't call still votes, and Check reports it.
func (t *TLS) admit(cert *tls.Certificate) error {
	leaf, err := cert.Leaf, t.verify(cert)
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired && t.cert == nil {
		return leaf.VerifyHostname(t.name)
	}
	if err == nil && t.cert != nil && t.checkHost(t.cert.Leaf) == nil {
		err = t.checkHost(leaf)
	}
	if err == nil && t.cert != nil && generationOf(leaf) < generationOf(t.cert.Leaf) {
		err = t.checkGeneration(leaf)
	}
	if err == nil && t.cert != nil && generationOf(leaf) == generationOf(t.cert.Leaf) {
		err = checkRootKept(t.cert.Leaf, leaf, 0)
	}
	return err
}

// checkRootKept refuses a certificate that the clients of the outpost's root would refuse, unless the generations before oldest are ending, and that root with them.
func checkRootKept(inUse, next *x509.Certificate, oldest keyring.Generation) error {
	root, had := rootOf(inUse)
	if _, has := rootOf(next); had && !has && oldest <= root {
		return errors.New("it is not signed by the outpost's root, so clients would refuse it; use this release, and run `meridian keys export` again if an earlier one wrote the admin folder")
	}
	return nil
}

func (t *TLS) verify(cert *tls.Certificate) error {
	between := x509.NewCertPool()
	for _, der := range cert.Certificate[1:] {
		if c, err := x509.ParseCertificate(der); err == nil {
			between.AddCert(c)
		}
	}
	chains, err := cert.Leaf.Verify(x509.VerifyOptions{Roots: t.roots, Intermediates: between, DNSName: t.name})
	if err != nil {
		return err
	}
	return t.checkIssuer(chains[0])
}

// checkIssuer refuses a certificate from another outpost's own authority.
func (t *TLS) checkIssuer(chain []*x509.Certificate) error {
	if len(chain) > 2 && chain[1].Subject.CommonName != authorityName(t.outpost) {
		return fmt.Errorf("the certificate is from %q, which can't speak for %s", chain[1].Subject.CommonName, t.outpost)
	}
	return nil
}

// checkGeneration refuses a certificate that a rotation has ended.
func (t *TLS) checkGeneration(leaf *x509.Certificate) error {
	if g := generationOf(leaf); t.keys != nil && g < t.keys.View().InUse {
		return fmt.Errorf("the certificate is of generation %d of the keys of %s, which has ended; `meridian keys rotate %[2]s` gives every replica new ones", g, t.outpost)
	}
	return nil
}

// vet reads a certificate that is to replace the one in the folder.
func (t *TLS) vet(text []byte, oldest keyring.Generation) (*tls.Certificate, error) {
	cert, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, err
	}
	return &cert, errors.Join(t.verify(&cert), t.checkHost(cert.Leaf), checkRootKept(t.certificate().Leaf, cert.Leaf, oldest))
}

func (t *TLS) checkHost(leaf *x509.Certificate) error {
	if leaf.VerifyHostname(t.host) != nil {
		return fmt.Errorf("it doesn't name %s, so clients would refuse it; renew it from an admin folder whose network file has that address", t.host)
	}
	return nil
}

func (t *TLS) certificate() *tls.Certificate {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.reload() // a bad renewal must not take the replica down: the last good one stays, and Check reports it
	return t.cert
}

// Check gives when the certificate now in use runs out. Its error says what is
// wrong with the one in the folder.
func (t *TLS) Check() (expires time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err = t.reload(); err != nil {
		err = fmt.Errorf("the last good certificate stays in place of %w", err)
	} else if err = errors.Join(t.checkHost(t.cert.Leaf), t.checkGeneration(t.cert.Leaf)); err != nil {
		err = fmt.Errorf("%s: %w", t.path, err)
	}
	return t.cert.Leaf.NotAfter, err
}

// Server is for the API, whose clients show tokens and no certificate.
func (t *TLS) Server() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return t.certificate(), nil },
	}
}

// PeerServer accepts only replicas of the same outpost.
func (t *TLS) PeerServer() *tls.Config {
	c := t.Server()
	c.MinVersion, c.ClientAuth, c.ClientCAs = tls.VersionTLS13, tls.RequireAndVerifyClientCert, t.roots
	c.VerifyConnection = t.verifyPeer
	return c
}

func (t *TLS) verifyPeer(state tls.ConnectionState) error {
	_, err := t.PeerSlot(state)
	return err
}

// PeerClient dials the outpost's replica in a slot, at its Raft or API address, and accepts no other.
func (t *TLS) PeerClient(slot network.Slot) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: t.roots, ServerName: peerName(t.outpost, slot), VerifyConnection: t.verifyPeer,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return t.certificate(), nil },
	}
}

// PeerSlot says which of the outpost's replicas is at the far end of a connection.
func (t *TLS) PeerSlot(state tls.ConnectionState) (network.Slot, error) {
	for slot := range network.Slot(network.MaxReplicas) {
		if len(state.VerifiedChains) > 0 && state.VerifiedChains[0][0].VerifyHostname(peerName(t.outpost, slot)) == nil {
			return slot, errors.Join(t.checkIssuer(state.VerifiedChains[0]), t.checkGeneration(state.VerifiedChains[0][0]))
		}
	}
	return 0, fmt.Errorf("the certificate is not that of a replica of %s", t.outpost)
}
