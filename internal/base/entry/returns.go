package entry

import (
	"encoding/binary"
	"errors"
	"regexp"
	"strings"
)

// A return is a refund that an account's bank or an operator makes, with a reason (R31). No payment has a reach,
// so the reason stands in the extra field Last. A bank's return has the mark OfBank.

// ReturnReason is a code of ISO 20022's ExternalReturnReason1Code, such as AC04, as four bytes. The zero ReturnReason is none.
type ReturnReason uint32

// ErrReturnReason is for text that is no such code. The standard's list grows every quarter, so only the form is checked.
var ErrReturnReason = errors.New("a return's reason is an ISO 20022 code of four letters or digits, such as AC06 for a blocked account, AM05 for a duplicate or FRAD for fraud")

var returnCode = regexp.MustCompile(`^[0-9A-Za-z]{4}$`)

// ParseReturnReason reads a code in either letter case.
func ParseReturnReason(code string) (ReturnReason, error) {
	if !returnCode.MatchString(code) {
		return 0, ErrReturnReason
	}
	return ReturnReason(binary.BigEndian.Uint32([]byte(strings.ToUpper(code)))), nil
}

// Valid reports whether ParseReturnReason could have given r.
func (r ReturnReason) Valid() bool {
	read, err := ParseReturnReason(r.String())
	return err == nil && read == r
}

// String is the code, or "" for none.
func (r ReturnReason) String() string {
	if r == 0 {
		return ""
	}
	return string(binary.BigEndian.AppendUint32(nil, uint32(r)))
}

// Returning gives the extra fields of a payment that pays another back. With no reason it is a plain refund.
func Returning(payment ID, why ReturnReason) Extra { return Extra{Other: payment, Last: Stamp(why)} }

// ReturnReason is that of a return, or 0 for any other entry.
func (e *Entry) ReturnReason() ReturnReason {
	if e.Kind != Payment || e.Extras.Flags()&FlagReach == 0 {
		return 0
	}
	return ReturnReason(e.Extras.Fields().Last)
}
