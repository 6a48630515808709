package ledger

import "meridian.example/meridian/internal/base/wire"

// The accounts end a snapshot's state. Up to format 4 they are all there. From format 5 on they are in files, and the state has their manifest.

// finalWork is what making some entries final counts for. With millions of accounts it counts for less, since a catch-up
// would otherwise save most rows every second. A restart in a catch-up then takes a few seconds longer.
func (l *Ledger) finalWork(entries int) int {
	return entries / min(1+l.accounts.Len()>>22, 4)
}

// readAccounts reads the rest of a snapshot's state. It gives the accounts' manifest, if they are in files.
func (l *Ledger) readAccounts(r *wire.Reader, format Format) (manifest []byte) {
	switch {
	case format >= Format5:
		if manifest = r.Bytes(); len(manifest) == 0 || len(r.Rest) > 0 {
			r.Fail()
		}
	case format >= Format3:
		l.accounts.Read(r, r.Bytes(), l.Founders)
	default:
		l.accounts.Read(r, nil, l.Founders)
	}
	return manifest
}
