// Package receipt checks the receipts and checkpoints that outposts sign. It needs no network and no token.
//
// Both are a JWS in compact form, and the keys are a JWK Set, so any JOSE library can check a signature.
// This package also applies the limits that the keys file lists. docs/formats/receipts.md has the formats.
//
//	keys, err := receipt.ParseKeys(file)
//	paid, err := keys.Receipt(jws)
package receipt

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// The values of the header's "typ".
const (
	TypeReceipt    = "meridian-receipt+jwt"
	TypeCheckpoint = "meridian-checkpoint+jwt"
)

// Checkpoint is an outpost's word on its final history.
type Checkpoint struct {
	Network string `json:"network"`
	// Outpost has signed it, when its clock showed SignedAt.
	Outpost  string    `json:"iss"`
	SignedAt time.Time `json:"signed_at"`
	Position uint64    `json:"position,string,omitempty"`
	// Hash is that of the history up to Position, in hexadecimal.
	Hash string `json:"hash,omitempty"`
	// Restores is how many of a keys file's restores the outpost knew of.
	Restores int `json:"restores,omitempty"`
}

// Receipt is an outpost's word on one payment. Its Position and Hash are set only if it is final.
type Receipt struct {
	Checkpoint
	ID string `json:"id"`
	// State is "accepted" or "final".
	State       string    `json:"state"`
	From        string    `json:"from"`
	To          string    `json:"to"`
	AmountMinor int64     `json:"amount_minor,string"`
	Currency    string    `json:"currency,omitempty"`
	Memo        string    `json:"memo"`
	AcceptedAt  time.Time `json:"accepted_at"`
	DateInDoubt bool      `json:"date_in_doubt,omitempty"`
	// ReleaseAt is set for a dated payment, which its payee can't spend before then.
	ReleaseAt time.Time `json:"release_at,omitzero"`
	RefundOf  string    `json:"refund_of,omitempty"`
	// ReturnReason is set if the refund is a return by the payee's bank.
	ReturnReason string `json:"return_reason,omitempty"`
	// The rest is set if the outpost had the payment's details.
	UETR       string `json:"uetr,omitempty"`
	EndToEndID string `json:"end_to_end_id,omitempty"`
	Remittance string `json:"remittance,omitempty"`
}

// Sign is for outposts, with the key of one of their generations.
func (c Checkpoint) Sign(generation uint32, key crypto.Signer) (string, error) {
	return sign(TypeCheckpoint, claims{Checkpoint: &c}, keyID(c.Outpost, generation), key)
}

// Sign is for outposts, with the key of one of their generations.
func (r Receipt) Sign(generation uint32, key crypto.Signer) (string, error) {
	return sign(TypeReceipt, receiptClaims{Receipt: &r}, keyID(r.Outpost, generation), key)
}

// The JWT library wants its methods on whatever it encodes. These types give it those, and no fields.
type (
	claims struct {
		*Checkpoint
		jwt.Claims `json:"-"`
	}
	receiptClaims struct {
		*Receipt
		jwt.Claims `json:"-"`
	}
)

func sign(kind string, c jwt.Claims, id string, key crypto.Signer) (string, error) {
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c)
	token.Header["typ"], token.Header["kid"] = kind, id
	return token.SignedString(key)
}

var parser = jwt.NewParser(jwt.WithValidMethods([]string{algorithm}), jwt.WithoutClaimsValidation(), jwt.WithStrictDecoding())

// ErrNotSigned is the error of a text that is no signed receipt or checkpoint at all.
var ErrNotSigned = errors.New("it is not a signed receipt or checkpoint, or is cut short")

// Peek reads a receipt or a checkpoint, and checks nothing. A checkpoint has no ID.
func Peek(jws string) (*Receipt, error) {
	r := new(Receipt)
	token, _, err := parser.ParseUnverified(strings.TrimSpace(jws), &receiptClaims{Receipt: r})
	if err != nil || token.Header["typ"] != r.kind() {
		return nil, ErrNotSigned
	}
	return r, nil
}

func (r *Receipt) kind() string {
	if r.ID == "" {
		return TypeCheckpoint
	}
	return TypeReceipt
}

// ErrStranger is the error of a receipt whose signer has no part in the payment.
var ErrStranger = errors.New("its signer is the home of neither the payer nor the payee")

// Receipt checks a signed receipt, and gives what it says. The signer must be the payer's or the payee's outpost, or one of the others
// that the caller names, as for the payments of an outpost that has retired.
func (k *Keys) Receipt(jws string, others ...string) (*Receipt, error) {
	switch r, err := k.verify(jws); {
	case err != nil:
		return nil, err
	case r.kind() != TypeReceipt:
		return nil, errors.New("it is a checkpoint, and no receipt")
	case !strings.HasPrefix(r.From, r.Outpost+":") && !strings.HasPrefix(r.To, r.Outpost+":") && !slices.Contains(others, r.Outpost):
		return nil, fmt.Errorf("%w: it is %s", ErrStranger, r.Outpost)
	default:
		return r, nil
	}
}

// MayHaveMoved reports whether a restore has followed a checkpoint, or the receipt of a final payment. That restore may have dropped
// earlier entries, so only the history can show that the position and the hash still hold. A payment that Receipt passes has been kept.
func (k *Keys) MayHaveMoved(c *Checkpoint) bool {
	return c.Position > 0 && c.Restores < len(k.Restores)
}

// Checkpoint checks a signed checkpoint or the receipt of a final payment, and gives what it says of the history.
func (k *Keys) Checkpoint(jws string) (*Checkpoint, error) {
	switch r, err := k.verify(jws); {
	case err != nil:
		return nil, err
	case r.Hash == "":
		return nil, errors.New("it is the receipt of a payment that was not final yet, so it says nothing of the history")
	default:
		return &r.Checkpoint, nil
	}
}

func (k *Keys) verify(jws string) (*Receipt, error) {
	r, err := Peek(jws)
	if err != nil {
		return nil, err
	} else if r.Network != k.Network {
		return nil, fmt.Errorf("it is of the network %q, and the keys are of %q", r.Network, k.Network)
	}
	var key *Key
	var missing error
	_, err = parser.ParseWithClaims(strings.TrimSpace(jws), jwt.MapClaims{}, func(token *jwt.Token) (any, error) {
		id, _ := token.Header["kid"].(string)
		if key, missing = k.find(r.Outpost, id); missing != nil {
			return nil, missing
		}
		return ed25519.PublicKey(key.Warrant.Key[:]), nil
	})
	switch {
	case missing != nil:
		return nil, missing
	case err != nil:
		return nil, errors.New("its signature is wrong, so it has been changed or made up")
	}
	if err := k.checkReach(r, key); err != nil {
		return nil, err
	}
	return r, nil
}

// checkReach applies the restores, and the limits of a key that has been replaced or whose outpost has left.
func (k *Keys) checkReach(r *Receipt, key *Key) error {
	var paid id
	if r.ID != "" {
		var ok bool
		if paid, ok = parseID(r.ID); !ok {
			return fmt.Errorf("%q is no payment's id", r.ID)
		}
		switch has := k.incarnationAt(paid); {
		case has == paid.incarnation:
		case paid.incarnation == "" || slices.ContainsFunc(k.Restores, func(first string) bool { return strings.HasSuffix(first, "."+paid.incarnation) }):
			return fmt.Errorf("%s is in no history, since a restore of %s has dropped it", r.ID, paid.outpost)
		default:
			return fmt.Errorf("%s is from a restore of %s that the keys don't list; get them again", r.ID, paid.outpost)
		}
	}
	if last, left := k.Retired[key.Outpost]; left && (r.SignedAt.After(last) || r.AcceptedAt.After(last)) {
		return fmt.Errorf("%s had retired before what it speaks of, so it can't vouch for that", key.Outpost)
	}
	if u := key.Until; u != nil && (r.SignedAt.After(u.Time) || r.AcceptedAt.After(u.Time) || r.Position > u.Position || paid.number > u.Entries[paid.outpost]) {
		return fmt.Errorf("the key %s had been replaced before what it speaks of, so it can't vouch for that", key.ID)
	}
	return nil
}

// id is a payment's id in its parts.
type id struct {
	outpost, incarnation string
	number               uint64
}

func parseID(text string) (parsed id, ok bool) {
	text, parsed.incarnation, _ = strings.Cut(text, ".")
	dash := strings.LastIndexByte(text, '-')
	number, err := strconv.ParseUint(text[dash+1:], 10, 64)
	parsed.outpost, parsed.number = text[:max(dash, 0)], number
	return parsed, err == nil && dash > 0 && number > 0
}

// incarnationAt gives the ending of the id that has a payment's number now.
func (k *Keys) incarnationAt(paid id) (incarnation string) {
	for _, text := range k.Restores {
		if first, _ := parseID(text); first.outpost == paid.outpost && first.number <= paid.number {
			incarnation = first.incarnation
		}
	}
	return incarnation
}
