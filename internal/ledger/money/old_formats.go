package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/history"
)

// This file only reads snapshots of formats 1 to 4, and gives the digests of formats before 7.

// Read adds the accounts of a snapshot whose state has them all, with their names, up to the end of r. credits is what comes before them, or nil before format 3.
func (as *Accounts) Read(r *wire.Reader, credits []byte, founders int) {
	var p previousRow
	var credited uint64
	c := wire.Reader{Rest: credits}
	if credits != nil {
		credited = c.Uint()
	}
	for len(r.Rest) > 0 {
		p.id += entry.Account(r.Int())
		p.opened += entry.Stamp(r.Int())
		a := as.change(p.id)
		a.Opened, a.Final = p.opened, entry.Amount(r.Int())
		a.Available, a.Frozen = a.Final+entry.Amount(r.Int()), r.Bool()
		s := sums{in: readTotal(r), out: readTotal(r)}
		if credited > 0 {
			s.credits, credited = readTotal(&c), credited-1
		}
		if as.high.store(p.id, a, &s); p.opened != 0 {
			a.name = as.names.Add(uint64(p.opened), string(r.Bytes()))
		}
		as.Hash() // so that the list of changed accounts stays short
	}
	if credited > 0 || c.Err() != nil || as.readAdvised(c.Rest, founders) != nil {
		r.Fail()
	}
}

// hashBefore7 is 0 for an account that is as good as absent. It is the multiply-and-fold step of XXH3 with nothing around it.
func (a *Account) hashBefore7(id entry.Account, high words) uint64 {
	opened := a.openedAndFrozen()
	if opened|uint64(a.Available|a.Final)|high.in|a.low.in|high.out|a.low.out == 0 {
		return 0
	}
	first := mix(uint64(a.Available)^0x6a09e667f3bcc908, uint64(a.Final)^0xbb67ae8584caa73b) + mix(a.low.in^0x3c6ef372fe94f82b, high.in^0xa54ff53a5f1d36f1)
	second := mix(a.low.out^0x510e527fade682d1, high.out^0x9b05688c2b3e6c1f) + mix(opened^0x1f83d9abfb41bd6b, uint64(id)^0x5be0cd19137e2179)
	return mix(first, second)
}

// standInBefore7 is what stood for some moves in the digest, until the next step. It is 0 from format 7 on.
func (as *Accounts) standInBefore7(moves *history.Moves) (sum uint64) {
	if as.linear {
		return 0
	}
	for _, f := range moves.Flows() {
		rest := uint64(f.Account) + (f.In.Hi+3*f.Out.Hi+5*f.RemoteIn.Hi)<<32
		sum += mix(mix(f.In.Lo^0x6a09e667f3bcc908, f.Out.Lo^0xbb67ae8584caa73b), mix(f.RemoteIn.Lo^0x3c6ef372fe94f82b, rest^0xa54ff53a5f1d36f1))
	}
	return sum
}

// installBefore7 installs at once, since those hashes need each row whole, before and after. Of the effect, they showed only that on the arrived credits.
func (as *Accounts) installBefore7(in *installation) {
	before := as.shown
	for shard := range history.Shards {
		for _, moves := range [...]*history.Moves{in.pending, in.final} {
			for _, m := range moves.Of(shard) {
				as.change(m.Account(shard))
			}
		}
		in.post(shard)
		as.Hash()
	}
	before.arrived += in.added.arrived
	as.shown.arrived = before.arrived
	as.shown, as.unshown = before, as.shown.minus(before)
}
