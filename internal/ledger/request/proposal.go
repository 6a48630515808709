package request

import (
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/storage/keys"
)

// Proposal is a batch on its way through the log.
type Proposal struct {
	// Receipt and Err are the result, once Done has been called.
	Receipt Receipt
	Err     error
	// Done is the proposer's. Apply calls it, holding no lock.
	Done func()
	// NotAfter is the batch's.
	NotAfter entry.Time
	// Told has the leader's verdicts on cold data, which need V7. See package told.
	Told []byte

	encoded []byte
	// flagsAt is where encoded has its flags. allowed lists the encoded rows that allow a duplicate.
	flagsAt int
	allowed []int
	// named lists the encoded rows that have a payee name.
	named    []namedPayee
	masks    []byte
	act      []byte
	detailed bool
}

// Prepare checks and encodes a batch, which needs no state, so that callers
// can do it side by side. Invalid rows are answered at once.
func Prepare(b *Batch, home entry.Outpost) (*Proposal, error) {
	if err := b.check(); err != nil {
		return nil, err
	}
	answers, valid := make([]Answer, len(b.Requests)), 0
	for i := range b.Requests {
		r := &b.Requests[i]
		flaw := r.flaw(home)
		if flaw == 0 && !ValidKey(r.Key) && (!b.Atomic || r.Key != "") {
			flaw = InvalidKey
		}
		if flaw != 0 {
			answers[i] = Answer{Outcome: Invalid, Reason: flaw}
		} else {
			valid++
		}
	}
	p := &Proposal{Receipt: Receipt{Answers: answers}, NotAfter: b.NotAfter}
	if b.Atomic && valid < len(answers) {
		p.Receipt.Batch = BatchAnswer{Outcome: Invalid, Reason: InvalidBatch}
		for i := range answers {
			if answers[i].Outcome == 0 {
				answers[i] = Answer{Outcome: Invalid, Reason: InvalidBatch}
			}
		}
	} else if valid > 0 {
		p.encode(b, valid)
	}
	return p, nil
}

// Size is the proposal's bytes in the log. It is 0 if every row is answered already.
func (p *Proposal) Size() int { return len(p.encoded) + len(p.act) }

// Flags of an encoded batch.
const (
	atomicFlag = 1 << iota
	rowKeysFlag
	// allowedFlag, from Format2 on, says that the batch ends with the rows that allow
	// a duplicate. They stand apart from the rows so as to change no fingerprint.
	allowedFlag
	// anyPayerFlag, from Format4 on, marks an atomic batch that has AnyPayer.
	anyPayerFlag
	// runKeysFlag, from Format5 on, marks a batch that has RunKeys.
	runKeysFlag
	// bankFlag, from Format5 on, says that a bank follows the flags.
	bankFlag
	// masksFlag, from Format6 on, says that the batch's Masks follow the verdicts.
	masksFlag
	// actFlag, from Format7 on, says that the batch ends with its Act.
	actFlag
)

// batchFlags is the flags that a batch may have.
func batchFlags(f formats.Format) byte {
	flags := byte(atomicFlag | rowKeysFlag)
	if f >= formats.V2 {
		flags |= allowedFlag
	}
	if f >= formats.V4 {
		flags |= anyPayerFlag
	}
	if f >= formats.V5 {
		flags |= runKeysFlag | bankFlag
	}
	if f >= formats.V6 {
		flags |= masksFlag
	}
	if f >= formats.V7 {
		flags |= actFlag
	}
	return flags
}

func (p *Proposal) encode(b *Batch, valid int) {
	var flags byte
	if b.Atomic {
		flags |= atomicFlag
	}
	if !b.Atomic || b.Requests[0].Key != "" {
		flags |= rowKeysFlag
	}
	size := 32 + 32*valid
	for i := range b.Requests {
		size += len(b.Requests[i].Memo) + len(b.Requests[i].PayeeName) + detailsSize(b.Requests[i].Details)
	}
	buf := append(wire.Uint(make([]byte, 0, size), b.Token), flags)
	if p.flagsAt = len(buf) - 1; b.Bank.ID != 0 {
		buf[p.flagsAt] |= bankFlag
		buf = appendBank(buf, b.Bank)
	}
	buf = wire.Uint(buf, valid)
	row := 0
	for i := range b.Requests {
		if r := &b.Requests[i]; p.Receipt.Answers[i].Outcome == 0 {
			buf, p.detailed = r.AppendFields(buf), p.detailed || !r.Details.None() || r.NeedsV7()
			if flags&rowKeysFlag != 0 {
				buf = keys.AppendText(buf, r.Key)
			}
			if r.AllowDuplicate {
				p.allowed = append(p.allowed, row)
			}
			if r.PayeeName != "" {
				p.named = append(p.named, namedPayee{payee: r.To, name: r.PayeeName})
			}
			row++
		}
	}
	if b.Atomic {
		buf = keys.AppendText(buf, b.Key)
	}
	if b.Atomic && b.AnyPayer {
		buf[p.flagsAt] |= anyPayerFlag
	}
	if b.RunKeys {
		buf[p.flagsAt] |= runKeysFlag
	}
	if p.masks = slices.Clone(b.Masks); len(p.masks) > 0 {
		buf[p.flagsAt] |= masksFlag
	}
	if b.Act != nil {
		p.act = b.Act.Append(nil)
	}
	p.encoded = buf
}

// masksAreBelieved reports whether a batch with these flags is an operator's or a gateway's.
func masksAreBelieved(flags byte) bool { return flags&(anyPayerFlag|bankFlag) == anyPayerFlag }

// append appends the batch as a command of that format has it.
func (p *Proposal) append(buf []byte, format formats.Format) []byte {
	flagsAt := len(buf) + p.flagsAt
	buf = append(buf, p.encoded...)
	if format < formats.V7 && !masksAreBelieved(buf[flagsAt]) { // which would believe them
		buf[flagsAt] &^= masksFlag
	}
	if buf = p.appendVerdicts(buf); buf[flagsAt]&masksFlag != 0 {
		buf = append(buf, p.masks...)
	}
	if len(p.allowed) > 0 {
		buf[flagsAt] |= allowedFlag
		buf = wire.Uint(buf, len(p.allowed))
		for _, row := range p.allowed {
			buf = wire.Uint(buf, row)
		}
	}
	if p.act != nil && format >= formats.V7 {
		buf[flagsAt] |= actFlag
		buf = append(buf, p.act...)
	}
	return buf
}

// Flags beside an encoded request's kind.
const (
	memoFlag = 1 << (7 - iota)
	nameFlag
	// releaseFlag is known from Format5 on.
	releaseFlag
)

// AppendFields encodes all but the key. Keys are stored with a hash of these
// bytes, so the encoding can never change.
func (r *Request) AppendFields(dst []byte) []byte {
	if !r.Details.None() {
		dst = appendDetails(dst, r.Details)
	}
	tag := byte(r.Kind)
	if r.Memo != "" {
		tag |= memoFlag
	}
	if r.PayeeName != "" {
		tag |= nameFlag
	}
	if r.Release != 0 && (r.Kind == entry.Payment || r.Kind == entry.Hold || r.Kind == entry.Ask) {
		tag |= releaseFlag
	}
	dst = wire.Uint(append(dst, tag), r.From.Number())
	dst = wire.Uint(dst, r.To.Number()*entry.MaxOutposts+uint32(r.To.Home()))
	dst = wire.Uint(dst, uint64(r.Amount))
	if r.Memo != "" {
		dst = wire.Bytes(dst, r.Memo)
	}
	if r.PayeeName != "" {
		dst = wire.Bytes(dst, r.PayeeName)
	}
	if tag&releaseFlag != 0 {
		dst = wire.Int(dst, r.Release)
	}
	if !r.Plain() && r.namesAnother() {
		dst = r.appendOf(dst)
	}
	return dst
}

// Fingerprint is the hash that is stored with the request's key.
func (r *Request) Fingerprint() uint64 {
	fields := *r
	if r.BorrowsDetails() {
		fields.Details = nil
	}
	return xxh3.Hash(fields.AppendFields(nil))
}

// Proposals is the tag of a command of batches, on the replica that proposed it.
type Proposals []*Proposal

// Fail ends the batches with an error.
func (ps Proposals) Fail(err error) {
	for _, p := range ps {
		p.Err = err
		p.Done()
	}
}

// Command encodes the batches as one command.
func (ps Proposals) Command(format formats.Format, reading entry.Time) []byte {
	size, told := 0, []byte(nil)
	for _, p := range ps {
		size, told = size+p.Size(), append(told, p.Told...)
	}
	var buf []byte
	if len(told) > 0 && format >= formats.V7 {
		buf = wire.Bytes(formats.Header(format, formats.BatchesCommand|formats.Told, reading, len(told)+size), told)
	} else {
		buf = formats.Header(format, formats.BatchesCommand, reading, size)
	}
	for _, p := range ps {
		buf = p.append(buf, format)
	}
	return buf
}
