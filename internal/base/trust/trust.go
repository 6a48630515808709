// Package trust reads and amends a network's ca.crt, which says which certificates a caller may believe.
//
// The file has the authority in PEM. Behind that it has a line for each time that an outpost has ended its keys after a theft.
// Readers of PEM pass over those lines, so they should be given an outpost's own root, which a theft replaces.
package trust

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
)

// ErrEnded is the error of a handshake with a certificate that a stolen disk may have.
var ErrEnded = errors.New("its certificate was ended by `meridian keys rotate --now`")

var endedLine = regexp.MustCompile(`Ended: (\S+) before generation (\d+)`)

// Domain ends the common name of each certificate of an outpost's replicas.
func Domain(outpost string) string { return "." + outpost + ".meridian.invalid" }

// Generation is that of the keys that a certificate was made with.
func Generation(leaf *x509.Certificate) uint32 { return generation(leaf.Subject.SerialNumber) }

func generation(digits string) uint32 {
	g, _ := strconv.ParseUint(digits, 10, 32) // generation 0 has no digits, and too many give the highest
	return uint32(g)
}

// Load gives the settings of a caller that trusts a file.
func Load(path string) (*tls.Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots, ended := x509.NewCertPool(), endedLine.FindAllStringSubmatch(string(text), -1)
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots, VerifyConnection: func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		for _, line := range ended {
			if strings.HasSuffix(leaf.Subject.CommonName, Domain(line[1])) && Generation(leaf) < generation(line[2]) {
				return ErrEnded
			}
		}
		return nil
	}}, nil
}

// EndBefore gives a file's text with an outpost's generations before oldest ended.
func EndBefore(text []byte, outpost string, oldest uint32) []byte {
	line := fmt.Appendf(nil, "Ended: %s before generation %d\n", outpost, oldest)
	if oldest == 0 || bytes.Contains(text, line) {
		return text
	}
	return fmt.Appendf(nil, "%s\n%s", bytes.TrimSpace(text), line)
}

// WithAuthority gives a file's text with another certificate of the authority, which is in PEM.
func WithAuthority(text, authority []byte) []byte {
	for _, line := range endedLine.FindAllStringSubmatch(string(text), -1) {
		authority = EndBefore(authority, line[1], generation(line[2]))
	}
	return authority
}
