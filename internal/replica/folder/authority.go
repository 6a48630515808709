package folder

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"iter"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/trust"
)

const (
	authorityFile = "ca.pem" // the certificate in CAFile, with its key

	authorityLife = 30 * 365 * 24 * time.Hour
	// CertificateLife is how long a replica's certificate lasts, in wall time.
	CertificateLife = 2 * 365 * 24 * time.Hour
	// RenewalWarning is how long before a certificate or the admin folder's token expires the alarm goes up.
	RenewalWarning = 30 * 24 * time.Hour
	// backdate lets machines whose clocks are behind accept a new certificate.
	backdate = 48 * time.Hour
)

// issue makes a key and a certificate for it. With no parent it signs itself.
func issue(template *x509.Certificate, life time.Duration, parent *tls.Certificate) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	certDER, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, private.Public(), parent.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(private)
	return encodeCertificate(certDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

func (a *Admin) writeAuthority() error {
	cert, key, err := issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Meridian network " + a.Network.ID},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLen: 1, KeyUsage: x509.KeyUsageCertSign,
	}, authorityLife, nil)
	if err != nil {
		return err
	}
	if err := writeOwn(filepath.Join(a.Dir, CAFile), cert); err != nil {
		return err
	}
	return writeOwn(filepath.Join(a.Dir, authorityFile), slices.Concat(cert, key))
}

// amendCA changes the admin folder's CAFile.
func (a *Admin) amendCA(change func(text []byte) []byte) error {
	text, err := os.ReadFile(a.CAPath())
	if err != nil {
		return err
	}
	return writeOwn(a.CAPath(), change(text))
}

// widen lets the authority of a network from before format 5 have another beneath it. Signed again with the same key, it still vouches for all that it did.
func (a *Admin) widen() error {
	if a.only != nil || a.widened() {
		return nil
	}
	root, err := a.authority()
	if err != nil {
		return err
	}
	wider := *root.Leaf
	wider.MaxPathLen, wider.MaxPathLenZero, wider.SerialNumber = 1, false, nil
	der, err := x509.CreateCertificate(rand.Reader, &wider, &wider, wider.PublicKey, root.PrivateKey)
	if err != nil {
		return err
	}
	return a.amendCA(func(text []byte) []byte { return trust.WithAuthority(text, encodeCertificate(der)) })
}

func (a *Admin) widened() bool {
	text, _ := os.ReadFile(a.CAPath()) // whoever goes on to use the file reports it
	for cert := range certificatesIn(text) {
		return !cert.MaxPathLenZero
	}
	return false
}

// certificatesIn passes over whatever else the text has.
func certificatesIn(text []byte) iter.Seq[*x509.Certificate] {
	return func(yield func(*x509.Certificate) bool) {
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if cert, err := x509.ParseCertificate(block.Bytes); err == nil && !yield(cert) {
				return
			}
		}
	}
}

// authorityName is that of an outpost's roots, and of its own admin folder's authority.
func authorityName(outpost string) string { return "Meridian outpost " + outpost }

// generationOf is that of the keys that a certificate was made with.
func generationOf(leaf *x509.Certificate) keyring.Generation {
	return keyring.Generation(trust.Generation(leaf))
}

// authority is the network's, or in an outpost's own admin folder that outpost's.
func (a *Admin) authority() (*tls.Certificate, error) {
	path := filepath.Join(a.Dir, authorityFile)
	authority, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	return &authority, nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// writeCertificate puts a certificate, and the CA's, in a folder.
func (a *Admin) writeCertificate(dir string, cert []byte) error {
	if err := a.share(dir, CAFile); err != nil {
		return err
	}
	return writeOwn(filepath.Join(dir, CertFile), cert)
}

// replicaCertificate makes the content of a replica's CertFile, of generation g and under the root of oldest.
func (a *Admin) replicaCertificate(home entry.Outpost, slot network.Slot, g, oldest keyring.Generation) ([]byte, error) {
	root, err := a.root(home, oldest)
	if err != nil {
		return nil, err
	}
	o := a.Network.Outposts[home]
	if root == nil {
		return a.certificate(peerName(o.Name, slot), o.Replicas[slot].API, g)
	}
	cert, key, err := issue(leafTemplate(peerName(o.Name, slot), o.Replicas[slot].API, g), CertificateLife, &root.Certificate)
	return slices.Concat(cert, root.endorsement, key), err
}

// certificate makes the content of a CertFile with the folder's own authority.
func (a *Admin) certificate(name, address string, g keyring.Generation) ([]byte, error) {
	authority, err := a.authority()
	if err != nil {
		return nil, err
	}
	cert, key, err := issue(leafTemplate(name, address, g), CertificateLife, authority)
	if a.only != nil {
		cert = append(cert, encodeCertificate(authority.Leaf.Raw)...)
	}
	return slices.Concat(cert, key), err
}

// leafTemplate is good for the name and for the host of the address.
func leafTemplate(name, address string, g keyring.Generation) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if g > 0 {
		template.Subject.SerialNumber = fmt.Sprint(g)
	}
	host, _, _ := net.SplitHostPort(address)
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	return template
}
