package network

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// ParseAccount reads an account such as "mars:42".
func (n *Network) ParseAccount(text string) (entry.Account, error) {
	name, digits, _ := strings.Cut(text, ":")
	number, ok := parseCount(digits, entry.MaxAccountNumber)
	if !ok {
		return 0, fmt.Errorf("%q is not an account; write <outpost>:<number>, such as %s:42, with a number from 1 to %d", text, n.Name(0), entry.MaxAccountNumber)
	}
	home, err := n.Outpost(name)
	if err != nil {
		return 0, fmt.Errorf("account %q: %w", text, err)
	}
	return entry.NewAccount(home, uint32(number)), nil
}

// AppendAccount appends an account's name, or nothing for no account.
func (n *Network) AppendAccount(dst []byte, a entry.Account) []byte {
	if a.None() {
		return dst
	}
	dst = append(append(dst, n.Name(a.Home())...), ':')
	return strconv.AppendUint(dst, uint64(a.Number()), 10)
}

// FormatAccount is an account's name, or "" for no account.
func (n *Network) FormatAccount(a entry.Account) string {
	var buf [48]byte
	return string(n.AppendAccount(buf[:0], a))
}

// incarnationDigits is the least length of an incarnation in an id.
const incarnationDigits = 8

// ParseID reads the network-wide id of an entry, such as "mars-1234" or, after a restore, "mars-1234.7f3a9c01".
func (n *Network) ParseID(text string) (entry.ID, error) {
	plain, suffix, restored := strings.Cut(text, ".")
	cut := strings.LastIndexByte(plain, '-')
	number, ok := parseCount(plain[cut+1:], math.MaxInt64)
	var incarnation uint64
	if restored {
		var buf [16]byte
		incarnation, _ = strconv.ParseUint(suffix, 16, 64) // on failure, the spelling differs
		ok = ok && incarnation != 0 && string(appendIncarnation(buf[:0], entry.Incarnation(incarnation))) == suffix
	}
	if cut < 0 || !ok {
		return entry.ID{}, fmt.Errorf("%q is not a payment id; write it as the outpost gave it, such as %s-1234 or %[2]s-1234.7f3a9c01", text, n.Name(0))
	}
	stream, err := n.Outpost(plain[:cut])
	if err != nil {
		return entry.ID{}, fmt.Errorf("payment id %q: %w", text, err)
	}
	return entry.ID{Stream: stream, Number: entry.Number(number), Incarnation: entry.Incarnation(incarnation)}, nil
}

// ParseIDs reads a list of ids.
func (n *Network) ParseIDs(texts []string) (ids []entry.ID, err error) {
	ids = make([]entry.ID, len(texts))
	for i := 0; i < len(ids) && err == nil; i++ {
		ids[i], err = n.ParseID(texts[i])
	}
	return ids, err
}

// AppendID appends an entry's id.
func (n *Network) AppendID(dst []byte, id entry.ID) []byte {
	dst = append(append(dst, n.Name(id.Stream)...), '-')
	dst = strconv.AppendUint(dst, uint64(id.Number), 10)
	if id.Incarnation == 0 {
		return dst
	}
	return appendIncarnation(append(dst, '.'), id.Incarnation)
}

func appendIncarnation(dst []byte, incarnation entry.Incarnation) []byte {
	for digits := (bits.Len64(uint64(incarnation)) + 3) / 4; digits < incarnationDigits; digits++ {
		dst = append(dst, '0')
	}
	return strconv.AppendUint(dst, uint64(incarnation), 16)
}

// FormatID is an entry's id.
func (n *Network) FormatID(id entry.ID) string {
	var buf [72]byte
	return string(n.AppendID(buf[:0], id))
}

// parseCount reads a number from 1 to limit. Signs and leading zeros are
// refused, so that each account and id has one spelling.
func parseCount(digits string, limit uint64) (uint64, bool) {
	if digits == "" || digits[0] == '0' || len(digits) > 19 {
		return 0, false
	}
	var v uint64
	for i := range len(digits) {
		d := digits[i] - '0'
		if d > 9 {
			return 0, false
		}
		v = v*10 + uint64(d)
	}
	return v, v <= limit
}

// FormatLink is a link's name, such as "earth-1>mars".
func (n *Network) FormatLink(id LinkID) string { return n.Name(id.From) + ">" + n.Name(id.To) }

// SelectLinks reads one link, "earth-1>mars", or an outpost, which stands for
// all links to and from it.
func (n *Network) SelectLinks(text string) ([]LinkID, error) {
	fromName, toName, single := strings.Cut(text, ">")
	from, err := n.Outpost(fromName)
	if err != nil {
		return nil, err
	}
	if single {
		to, err := n.Outpost(toName)
		if err != nil {
			return nil, err
		}
		if _, ok := n.Link(LinkID{from, to}); !ok {
			return nil, fmt.Errorf("there is no link from %s to %s", fromName, toName)
		}
		return []LinkID{{from, to}}, nil
	}
	var ids []LinkID
	for _, l := range n.Links {
		if l.From == from || l.To == from {
			ids = append(ids, l.ID())
		}
	}
	return ids, nil
}
