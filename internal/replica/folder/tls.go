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
)

// CertFile holds a certificate and its key together, so that one rename renews both.
const CertFile = "tls.pem"

// TLS makes the TLS settings of one process. They pick up a renewed
// certificate at the next handshake, with no restart.
type TLS struct {
	path     string
	roots    *x509.CertPool
	name     string // that peers expect the certificate to carry
	host     string // and that clients do
	outpost  string
	replicas int

	mu   sync.Mutex
	text []byte
	cert *tls.Certificate
}

// peerName is the name that a replica's certificate carries besides its hosts.
// It ties the certificate to one slot of one outpost, wherever that runs.
func peerName(outpost string, slot int) string {
	return fmt.Sprintf("replica-%d.%s.meridian.invalid", slot+1, outpost)
}

// emulatorName is the name that the emulator's certificate carries besides its host.
const emulatorName = "emulator.meridian.invalid"

// LoadCA reads a file of trusted certificates.
func LoadCA(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}

func loadTLS(dir, name, address, outpost string, replicas int) (*TLS, error) {
	roots, err := LoadCA(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address)
	t := &TLS{path: filepath.Join(dir, CertFile), roots: roots, name: name, host: host, outpost: outpost, replicas: replicas}
	return t, t.reload()
}

func (t *TLS) reload() error {
	text, err := os.ReadFile(t.path)
	if err != nil || t.cert != nil && bytes.Equal(text, t.text) {
		return err
	}
	cert, err := tls.X509KeyPair(text, text)
	if err == nil {
		err = t.admit(cert.Leaf)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", t.path, err)
	}
	t.text, t.cert = text, &cert
	return nil
}

// admit refuses another process's certificate, and a renewal that peers or clients would refuse where they accept the one in use.
// A start overlooks the dates and the host. A replica that clients can't call still votes, and Check reports it.
func (t *TLS) admit(leaf *x509.Certificate) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: t.roots, DNSName: t.name})
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired && t.cert == nil {
		return leaf.VerifyHostname(t.name)
	}
	if err == nil && t.cert != nil && t.checkHost(t.cert.Leaf) == nil {
		err = t.checkHost(leaf)
	}
	return err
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
	} else if err = t.checkHost(t.cert.Leaf); err != nil {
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
	c.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := t.PeerSlot(state)
		return err
	}
	return c
}

// PeerClient dials the outpost's replica in a slot, at its Raft or API address, and accepts no other.
func (t *TLS) PeerClient(slot int) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: t.roots, ServerName: peerName(t.outpost, slot),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return t.certificate(), nil },
	}
}

// PeerSlot says which of the outpost's replicas is at the far end of a connection.
func (t *TLS) PeerSlot(state tls.ConnectionState) (int, error) {
	for slot := range t.replicas {
		if len(state.VerifiedChains) > 0 && state.VerifiedChains[0][0].VerifyHostname(peerName(t.outpost, slot)) == nil {
			return slot, nil
		}
	}
	return 0, fmt.Errorf("the certificate is not that of a replica of %s", t.outpost)
}
