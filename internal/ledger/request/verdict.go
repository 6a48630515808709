package request

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger/money"
)

// ErrStaleVerdict is the error of a batch whose payee was opened after JudgeNames
// looked. The batch had no effect: judge it again, and propose it again.
var ErrStaleVerdict = errors.New("a payee was opened while the payment was on its way")

// verdict is the leader's decision on whether a row's payee name matches. From
// Format2 on it travels in the command, so that no replica compares names (R13).
// It follows its batch, and so is no part of any key's fingerprint.
type verdict struct {
	kind verdictKind
	// holder is a hash of the name that the account had. It may have another by the time of Apply, after a restore.
	holder uint64
}

type verdictKind uint8

const (
	// noVerdict is that of a row in a version 1 command.
	noVerdict verdictKind = iota
	payeeNotFound
	namesMatch
	namesDiffer
)

// namedPayee is a proposal's row that has a payee name.
type namedPayee struct {
	payee entry.Account
	name  string
	verdict
}

func (p *Proposal) appendVerdicts(dst []byte) []byte {
	for _, row := range p.named {
		dst = binary.LittleEndian.AppendUint64(append(dst, byte(max(row.kind, payeeNotFound))), row.holder)
	}
	return dst
}

func (b *LoggedBatch) readVerdicts(r *wire.Reader) {
	for i := range b.Rows {
		if o := &b.Rows[i]; o.PayeeName != "" {
			kind, holder := verdictKind(r.Byte()), r.Fixed(8)
			if kind < payeeNotFound || kind > namesDiffer || holder == nil {
				r.Fail()
				return
			}
			o.verdict, b.judged = verdict{kind, binary.LittleEndian.Uint64(holder)}, true
		}
	}
}

func (v verdict) isOn(holder string) bool {
	return v.kind != payeeNotFound && v.holder == xxh3.HashString(holder)
}

// HasStaleVerdict reports whether a payee is open now under a name that the leader didn't see.
func (b *LoggedBatch) HasStaleVerdict(accounts *money.Accounts) bool {
	for i := 0; b.judged && i < len(b.Rows); i++ {
		if o := &b.Rows[i]; o.PayeeName != "" {
			if payee := accounts.Known(o.To); payee != nil && !o.verdict.isOn(accounts.Name(payee)) {
				return true
			}
		}
	}
	return false
}

// CheckName gives the reason, if any, to refuse a row whose payee has that holder.
func (o *Logged) CheckName(holder string) money.Refusal {
	switch {
	case o.PayeeName == holder:
		return 0
	case o.verdict.kind == noVerdict:
		if sameNameInFormat1(o.PayeeName, holder) {
			return 0
		}
	case !o.verdict.isOn(holder): // an earlier row of the same batch opened it
		return money.UnknownPayee
	case o.verdict.kind == namesMatch:
		return 0
	}
	return money.PayeeNameMismatch
}

// Judge reaches the verdicts on the proposal's payee names. holderOf fails for an account that isn't open.
func (p *Proposal) Judge(holderOf func(entry.Account) (string, error)) {
	for i := range p.named {
		row := &p.named[i]
		if holder, err := holderOf(row.payee); err != nil {
			row.verdict = verdict{kind: payeeNotFound}
		} else if words.SameName(row.name, holder) {
			row.verdict = verdict{namesMatch, xxh3.HashString(holder)}
		} else {
			row.verdict = verdict{namesDiffer, xxh3.HashString(holder)}
		}
	}
}
