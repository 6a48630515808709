package request

import (
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// ErrDetailsNotUpgraded is the ErrNotUpgraded of a batch that has details, or a request that NeedsV7.
var ErrDetailsNotUpgraded error = detailsNotUpgraded{}

type detailsNotUpgraded struct{}

func (detailsNotUpgraded) Error() string {
	return "a UETR, an end-to-end id, remittance text, returns and requests to pay work only once every outpost has been upgraded, and this one has heard so"
}

func (detailsNotUpgraded) Is(target error) bool { return errors.Is(target, ErrNotUpgraded) }

// From Format7 on an encoded request may begin with its details. Their first byte stands where its kind
// would, and is detailsTag with a flag for each field that follows. No request has that kind.
const (
	detailsTag  = byte(Capture - 1)
	uetrFlag    = memoFlag
	idFlag      = nameFlag
	textFlag    = releaseFlag
	detailFlags = uetrFlag | idFlag | textFlag
)

func (r *Request) takesDetails() bool {
	return r.Kind == entry.Payment || r.Kind == entry.Hold || r.Kind == Capture || r.Kind == Refund || r.NeedsV7()
}

func appendDetails(dst []byte, d *entry.Details) []byte {
	tag := len(dst)
	if dst = append(dst, detailsTag); !d.UETR.None() {
		dst[tag] |= uetrFlag
		dst = append(dst, d.UETR[:]...)
	}
	if d.EndToEndID != "" {
		dst[tag] |= idFlag
		dst = wire.Bytes(dst, d.EndToEndID)
	}
	if d.Remittance != "" {
		dst[tag] |= textFlag
		dst = wire.Bytes(dst, d.Remittance)
	}
	return dst
}

// detailsSize is at least what appendDetails adds.
func detailsSize(d *entry.Details) int {
	if d == nil {
		return 0
	}
	return 5 + len(d.UETR) + len(d.EndToEndID) + len(d.Remittance)
}

func beginsWithDetails(fields []byte) bool {
	return len(fields) > 0 && fields[0]&^detailFlags == detailsTag && fields[0] != detailsTag
}

// readDetails reads what appendDetails wrote. The texts are parts of one copy of the command, which spares each an allocation.
func (s *BatchSpace) readDetails(r *wire.Reader) *entry.Details {
	if s.text == "" {
		s.text = string(r.Rest)
	}
	text := func() string {
		size := len(r.Bytes())
		end := len(s.text) - len(r.Rest)
		return s.text[end-size : end]
	}
	tag, d := r.Byte(), &extend(&s.details, 1)[0]
	if *d = (entry.Details{}); tag&uetrFlag != 0 {
		copy(d.UETR[:], r.Fixed(len(d.UETR)))
	}
	if tag&idFlag != 0 {
		d.EndToEndID = text()
	}
	if tag&textFlag != 0 {
		d.Remittance = text()
	}
	if d.None() || len(d.EndToEndID)+len(d.Remittance) > entry.MaxDetailsBytes {
		r.Fail()
	}
	return d
}

// WithTextAsMemo gives the request as the last release would have had it, when remittance text went in the memo. It reports
// false unless the request has such text and no memo.
func (r *Request) WithTextAsMemo() (_ Request, ok bool) {
	if r.Details == nil || r.Details.Remittance == "" || r.Memo != "" {
		return Request{}, false
	}
	former := *r
	former.Memo, former.Details = r.Details.Remittance, nil
	return former, true
}

// HasDetails reports whether some encoded row has details, or NeedsV7. No command before Format7 may hold such a batch.
func (p *Proposal) HasDetails() bool { return p.detailed }
