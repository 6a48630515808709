package banking

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"
)

// encoding keeps the banks' JSON, which every step hashes. Writing a bank's ranges as text takes microseconds, so only a bank that has changed is written again.
type encoding struct {
	// current is cleared by whatever changes the state.
	current bool
	text    []byte
	hash    uint64
	banks   []encodedBank
}

type encodedBank struct {
	of   Bank
	text []byte
}

// JSON implements part.Cached.
func (s *State) JSON() (text []byte, hash uint64) {
	c := &s.encoded
	if c.current {
		return c.text, c.hash
	}
	c.banks = slices.Grow(c.banks, max(len(s.Banks)-len(c.banks), 0))[:len(s.Banks)]
	c.text = append(c.text[:0], '{')
	before := `"Banks":[`
	for i := range s.Banks {
		if b := &s.Banks[i]; c.banks[i].of != *b { // a new limit has a new pointer
			c.banks[i] = encodedBank{*b, marshal(b)}
		}
		c.text, before = append(append(c.text, before...), c.banks[i].text...), ","
	}
	if before = `"Draft":`; len(s.Banks) > 0 {
		c.text, before = append(c.text, ']'), ","+before
	}
	if s.Draft != nil {
		c.text = append(append(c.text, before...), marshal(s.Draft)...)
	}
	if s.LastID != 0 { // there is then a bank
		c.text = strconv.AppendUint(append(c.text, `,"LastID":`...), uint64(s.LastID), 10)
	}
	c.text = append(c.text, '}')
	c.current, c.hash = true, xxh3.Hash(c.text)
	return c.text, c.hash
}

func marshal[T Bank | Draft](v *T) []byte {
	text, _ := json.Marshal(v) // neither type has a field that can fail
	return text
}
