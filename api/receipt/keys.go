package receipt

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/keyring"
)

const algorithm = "EdDSA"

// Keys is a network's keys file, which is a JWK Set. It holds no secret.
type Keys struct {
	Network string `json:"network"`
	// Restores has the first id after each restore of any outpost, oldest first. That outpost's earlier ids from the same number on are void.
	Restores []string `json:"restores"`
	// Retired has the time of each leaver's last entry. Nobody changes its keys after that, so they vouch for nothing later.
	Retired map[string]time.Time `json:"retired,omitempty"`
	// Oldest has, by outpost, the first generation that may sign, if no key's card says so.
	Oldest map[string]uint32 `json:"oldest,omitempty"`
	// Keys are in the order of their outposts' names, and then of generations. None has been ended.
	Keys []Key `json:"keys"`
}

// Key is a JWK: one generation of an outpost's keys.
type Key struct {
	ID        string `json:"kid"`
	Type      string `json:"kty"`
	Curve     string `json:"crv"`
	Algorithm string `json:"alg"`
	Use       string `json:"use"`
	Public    string `json:"x"`

	Outpost string `json:"outpost"`
	// Card names the outpost's admin key, and ends earlier keys. Warrant is that admin key's signature on this key.
	Card    keyring.Card    `json:"card"`
	Warrant keyring.Warrant `json:"warrant"`
	// Until is set once the key has been replaced.
	Until *Limit `json:"until,omitempty"`
}

// Limit is how far a key had come when it was replaced. It vouches for nothing later.
type Limit struct {
	Time     time.Time `json:"time"`
	Position uint64    `json:"position"`
	// Entries has the highest number in an id, by outpost.
	Entries map[string]uint64 `json:"entries"`
}

func keyID(outpost string, generation uint32) string {
	return fmt.Sprintf("%s/%d", outpost, generation)
}

// NewKey gives the key that a warrant certifies.
func NewKey(outpost string, card keyring.Card, warrant keyring.Warrant, until *Limit) Key {
	return Key{keyID(outpost, uint32(card.Generation)), "OKP", "Ed25519", algorithm, "sig", base64.RawURLEncoding.EncodeToString(warrant.Key[:]), outpost, card, warrant, until}
}

// ParseKeys reads a keys file. It checks that one admin key has certified all the keys of each outpost.
func ParseKeys(text []byte) (*Keys, error) {
	var file Keys
	if err := json.Unmarshal(text, &file); err != nil || file.Network == "" {
		return nil, errors.New("it is not a file of keys as `meridian receipt keys` writes one, or is damaged")
	}
	for _, key := range file.Keys {
		if key != NewKey(key.Outpost, key.Card, key.Warrant, key.Until) || !key.Card.Genuine(file.Network, key.Outpost) || !key.Warrant.Genuine(file.Network, key.Outpost, key.Card) {
			return nil, fmt.Errorf("the key %q doesn't match its certificate", key.ID)
		}
	}
	keys := &Keys{Network: file.Network}
	return keys, keys.Merge(&file)
}

// Merge adds what another copy knows, be it older or newer. So no outpost that is behind can bring back a key that has ended.
// It fails, and changes nothing, if the two can't both be true.
func (k *Keys) Merge(other *Keys) error {
	if other.Network != k.Network {
		return fmt.Errorf("the keys are of two networks, %q and %q", k.Network, other.Network)
	}
	short, long := k.Restores, other.Restores
	if len(short) > len(long) {
		short, long = long, short
	}
	if !slices.Equal(short, long[:len(short)]) {
		return errors.New("the keys list different restores")
	}
	all := slices.Concat(k.Keys, other.Keys)
	slices.SortFunc(all, func(a, b Key) int {
		return cmp.Or(cmp.Compare(a.Outpost, b.Outpost), cmp.Compare(a.Card.Generation, b.Card.Generation), cmp.Compare(a.Card.Oldest, b.Card.Oldest))
	})
	merged := []Key{}
	for i, key := range all {
		if i > 0 && all[i-1].Outpost == key.Outpost && all[i-1].Card.Admin != key.Card.Admin {
			return fmt.Errorf("two different admin keys have certified keys of %s, so one of them is false", key.Outpost)
		}
		if last := len(merged) - 1; last >= 0 && merged[last].ID == key.ID {
			key.Until, merged = key.Until.or(merged[last].Until), merged[:last]
		}
		merged = append(slices.DeleteFunc(merged, func(old Key) bool { return old.Outpost == key.Outpost && old.Card.Generation < key.Card.Oldest }), key)
	}
	for outpost, at := range other.Retired {
		k.Retire(outpost, at)
	}
	for outpost, oldest := range other.Oldest {
		k.End(outpost, oldest)
	}
	k.Restores = append([]string{}, long...)
	k.Keys = slices.DeleteFunc(merged, func(key Key) bool { return uint32(key.Card.Generation) < k.Oldest[key.Outpost] })
	return nil
}

// End notes that an outpost's generations before oldest sign nothing. The next Merge drops their keys.
func (k *Keys) End(outpost string, oldest uint32) {
	if oldest <= k.Oldest[outpost] {
		return
	} else if k.Oldest == nil {
		k.Oldest = map[string]uint32{}
	}
	k.Oldest[outpost] = oldest
}

// Retire notes an outpost's last entry. Only a restore can give it two, and then the later counts.
func (k *Keys) Retire(outpost string, at time.Time) {
	if k.Retired == nil {
		k.Retired = map[string]time.Time{}
	}
	if at.After(k.Retired[outpost]) {
		k.Retired[outpost] = at
	}
}

// or is the further of two limits, or the only one.
func (l *Limit) or(other *Limit) *Limit {
	if l == nil || other == nil {
		return cmp.Or(l, other)
	}
	further := &Limit{l.Time, max(l.Position, other.Position), map[string]uint64{}}
	if other.Time.After(l.Time) {
		further.Time = other.Time
	}
	maps.Copy(further.Entries, l.Entries)
	for outpost, count := range other.Entries {
		further.Entries[outpost] = max(further.Entries[outpost], count)
	}
	return further
}

// find gives one of an outpost's keys, or says why there is none.
func (k *Keys) find(outpost, id string) (*Key, error) {
	digits, own := strings.CutPrefix(id, outpost+"/")
	generation, err := strconv.ParseUint(digits, 10, 32)
	if !own || err != nil {
		return nil, fmt.Errorf("it names the outpost %q, and the key %q is none of that outpost's", outpost, id)
	}
	oldest := k.Oldest[outpost]
	for i, key := range k.Keys {
		if key.ID == id {
			return &k.Keys[i], nil
		} else if key.Outpost == outpost {
			oldest = max(oldest, uint32(key.Card.Oldest))
		}
	}
	if generation < uint64(oldest) {
		return nil, fmt.Errorf("the key %s has been ended, as after a theft; whoever got it can ask for it again", id)
	}
	return nil, fmt.Errorf("the key %q is not among the keys; get them again, since they may be older", id)
}
