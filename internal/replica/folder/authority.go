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
	"net"
	"path/filepath"
	"slices"
	"time"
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
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

func (a *Admin) writeAuthority() error {
	cert, key, err := issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Meridian network " + a.Network.ID},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, authorityLife, nil)
	if err != nil {
		return err
	}
	if err := writeOwn(filepath.Join(a.Dir, CAFile), cert); err != nil {
		return err
	}
	return writeOwn(filepath.Join(a.Dir, authorityFile), slices.Concat(cert, key))
}

// writeCertificate puts a new certificate, and the CA's, in a folder. It is
// good for the name and for the hosts of the addresses.
func (a *Admin) writeCertificate(dir, name string, addresses ...string) error {
	path := filepath.Join(a.Dir, authorityFile)
	authority, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return fmt.Errorf("read the certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, key, err := issue(template, CertificateLife, &authority)
	if err != nil {
		return err
	}
	if err := writeOwn(filepath.Join(dir, CAFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Leaf.Raw})); err != nil {
		return err
	}
	return writeOwn(filepath.Join(dir, CertFile), slices.Concat(cert, key))
}
