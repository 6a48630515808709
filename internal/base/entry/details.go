package entry

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits on details, in characters. They are ISO 20022's.
const (
	MaxEndToEndIDRunes = 35
	MaxRemittanceRunes = 140
	// MaxDetailsBytes is the most that both take together.
	MaxDetailsBytes = utf8.UTFMax * (MaxEndToEndIDRunes + MaxRemittanceRunes)
)

// Details are a payment's references. They are saved with it and go only to its payee's outpost,
// so an entry says only that it has some (R26). The zero Details are none.
type Details struct {
	UETR       UETR   `json:",omitzero"`
	EndToEndID string `json:",omitempty"`
	Remittance string `json:",omitempty"`
}

// None reports whether no field is set. d may be nil.
func (d *Details) None() bool { return d == nil || *d == Details{} }

// OrNil gives the details as a request has them.
func (d Details) OrNil() *Details {
	if d.None() {
		return nil
	}
	return &d
}

// What Check and ParseUETR find wrong, in words for users.
var (
	ErrUETR       = errors.New("a UETR is a UUID of version 4, such as 8a562c67-ca16-48ba-b074-65581be6f011")
	ErrEndToEndID = fmt.Errorf("an end-to-end id is up to %d characters of valid UTF-8, with no control characters", MaxEndToEndIDRunes)
	ErrRemittance = fmt.Errorf("remittance text is up to %d characters of valid UTF-8", MaxRemittanceRunes)
)

// Check fails unless a payment may have the details. d may be nil.
func (d *Details) Check() error {
	switch {
	case d == nil:
		return nil
	case !d.UETR.None() && !d.UETR.valid():
		return ErrUETR
	case !fits(d.EndToEndID, MaxEndToEndIDRunes) || strings.ContainsFunc(d.EndToEndID, unicode.IsControl):
		return ErrEndToEndID
	case !fits(d.Remittance, MaxRemittanceRunes):
		return ErrRemittance
	}
	return nil
}

func fits(s string, runes int) bool {
	return len(s) <= utf8.UTFMax*runes && utf8.ValidString(s) && (len(s) <= runes || utf8.RuneCountInString(s) <= runes)
}

// UETR is a unique end-to-end transaction reference: a UUID of version 4 that the payer's bank has chosen. The zero UETR is none.
type UETR [16]byte

const uetrText = 36

// ParseUETR reads a UETR with its hyphens, in either letter case. The empty text gives the zero UETR.
func ParseUETR(s string) (u UETR, _ error) {
	if s == "" {
		return u, nil
	}
	if len(s) != uetrText || s[8] != '-' || s[13] != '-' || s[18] != '-' || s[23] != '-' {
		return u, ErrUETR
	}
	var digits [2 * len(u)]byte
	copy(digits[:], s[:8])
	copy(digits[8:], s[9:13])
	copy(digits[12:], s[14:18])
	copy(digits[16:], s[19:23])
	copy(digits[20:], s[24:])
	if _, err := hex.Decode(u[:], digits[:]); err != nil || !u.valid() {
		return UETR{}, ErrUETR
	}
	return u, nil
}

// None reports whether u is the zero UETR.
func (u UETR) None() bool { return u == UETR{} }

func (u UETR) valid() bool { return u[6]>>4 == 4 && u[8]>>6 == 2 }

// String is the UETR in lower case, or "" for none.
func (u UETR) String() string {
	text, _ := u.AppendText(make([]byte, 0, uetrText))
	return string(text)
}

// AppendText appends what String gives.
func (u UETR) AppendText(dst []byte) ([]byte, error) {
	if u.None() {
		return dst, nil
	}
	dst = hex.AppendEncode(dst, u[:4])
	for _, group := range [][]byte{u[4:6], u[6:8], u[8:10], u[10:]} {
		dst = hex.AppendEncode(append(dst, '-'), group)
	}
	return dst, nil
}

// MarshalText gives what String does.
func (u UETR) MarshalText() ([]byte, error) { return u.AppendText(nil) }

// UnmarshalText is ParseUETR.
func (u *UETR) UnmarshalText(text []byte) (err error) {
	*u, err = ParseUETR(string(text))
	return err
}

// DetailsState says what an outpost knows of an entry's details.
type DetailsState uint8

// The states. Only DetailsPending ever changes, unless the outpost is restored.
const (
	NoDetails        DetailsState = iota // the entry has none, or they were not asked for
	DetailsPresent                       // they are here
	DetailsPending                       // they are on their way from the payer's outpost
	DetailsLost                          // a restore has lost them, or the payer's outpost has retired without sending them
	DetailsElsewhere                     // only the payer's and the payee's outposts have them, and this is neither
)

// String is the state's stable name in the API. NoDetails has none.
func (s DetailsState) String() string {
	return [...]string{"", "present", "pending", "lost", "elsewhere"}[s]
}

// FirstIsBareReturn reports whether the first entry is a return that has no details.
func (p Packed) FirstIsBareReturn() bool {
	return p.FirstFlags()&(FlagReach|FlagDetailed) == FlagReach && p.First().Kind() == Payment
}

// FirstHasDetails reports whether the first entry has details.
func (p Packed) FirstHasDetails() bool { return p.FirstFlags()&FlagDetailed != 0 }
