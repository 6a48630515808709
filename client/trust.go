package client

import (
	"crypto/tls"

	"meridian.example/meridian/internal/base/trust"
)

// LoadCA reads an outpost's root certificate, such as mars.ca.crt, or the network's ca.crt, for Config.TLS. Unlike a plain pool of roots, the result
// refuses the certificates that the file lists as ended, such as a stolen disk's.
func LoadCA(path string) (*tls.Config, error) { return trust.Load(path) }
