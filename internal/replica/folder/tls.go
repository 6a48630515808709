package folder

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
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
	name     string // that the certificate must carry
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

func loadTLS(dir, name, outpost string, replicas int) (*TLS, error) {
	roots, err := LoadCA(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	t := &TLS{path: filepath.Join(dir, CertFile), roots: roots, name: name, outpost: outpost, replicas: replicas}
	return t, t.reload()
}

func (t *TLS) reload() error {
	text, err := os.ReadFile(t.path)
	if err != nil || t.cert != nil && bytes.Equal(text, t.text) {
		return err
	}
	cert, err := tls.X509KeyPair(text, text)
	// A renewal that peers would refuse must not displace a certificate that they accept.
	if err == nil && t.cert != nil {
		_, err = cert.Leaf.Verify(x509.VerifyOptions{Roots: t.roots, DNSName: t.name})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", t.path, err)
	}
	t.text, t.cert = text, &cert
	return nil
}

func (t *TLS) certificate() *tls.Certificate {
	t.mu.Lock()
	defer t.mu.Unlock()
	_ = t.reload() // a bad renewal must not take the replica down: the last good one stays, and Check reports it
	return t.cert
}

// Check gives when the certificate now in use runs out. Its error says why the
// one in the folder is not that certificate, and can't be used.
func (t *TLS) Check() (expires time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	err = t.reload()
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
