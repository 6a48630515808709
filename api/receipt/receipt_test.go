package receipt

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/keyring"
)

var (
	noon  = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	mars  = &keyring.Admin{Network: "n", Outpost: "mars", Key: keyring.Secret{1}, First: keyring.Secret{2}}
	earth = &keyring.Admin{Network: "n", Outpost: "earth-1", Key: keyring.Secret{3}, First: keyring.Secret{4}}
	limit = &Limit{Time: noon, Position: 50, Entries: map[string]uint64{"mars": 20, "earth-1": 30}}
)

func keyOf(a *keyring.Admin, g, oldest keyring.Generation, until *Limit) Key {
	return NewKey(a.Outpost, a.Card(g, oldest), a.Warrant(g), until)
}

// file has an ended key (mars/0), a replaced one and one in use. Mars has been restored twice, and the second time further back.
func file() *Keys {
	return &Keys{Network: "n", Restores: []string{"mars-15.0000000a", "mars-10.0000000b"}, Keys: []Key{
		keyOf(earth, 0, 0, nil), keyOf(mars, 1, 1, limit), keyOf(mars, 2, 1, nil),
	}}
}

func rent() Receipt {
	return Receipt{
		Checkpoint: Checkpoint{Network: "n", Outpost: "mars", SignedAt: noon, Position: 50, Hash: "ab"},
		ID:         "earth-1-30", State: "final", From: "earth-1:1", To: "mars:2", AmountMinor: 1<<53 + 1, Memo: `<März> "火"`, AcceptedAt: noon,
	}
}

func signedBy(t testing.TB, a *keyring.Admin, g keyring.Generation, r Receipt) string {
	card := a.Card(3, 0)
	ring, err := keyring.New(keyring.Secrets{Network: a.Network, Outpost: a.Outpost, First: a.First, Grant: a.Grant(card, card)})
	if err != nil {
		t.Fatal(err)
	}
	sign := r.Sign
	if r.ID == "" {
		sign = r.Checkpoint.Sign
	}
	jws, err := sign(uint32(g), ring.View().Signer(g))
	if err != nil {
		t.Fatal(err)
	}
	return jws
}

func TestWhatAKeyMayVouchFor(t *testing.T) {
	later := noon.Add(time.Nanosecond)
	for name, c := range map[string]struct {
		generation keyring.Generation
		change     func(*Receipt)
		want       string
	}{
		"a replaced key, at its limit": {1, func(*Receipt) {}, ""},
		"a later entry":                {1, func(r *Receipt) { r.ID = "earth-1-31" }, "had been replaced"},
		"an outpost that joined since": {1, func(r *Receipt) { r.ID = "vesta-1" }, "had been replaced"},
		"a later position":             {1, func(r *Receipt) { r.Position++ }, "had been replaced"},
		"a later signing":              {1, func(r *Receipt) { r.SignedAt = later }, "had been replaced"},
		"a later acceptance":           {1, func(r *Receipt) { r.AcceptedAt = later }, "had been replaced"},
		"the key in use":               {2, func(r *Receipt) { r.ID, r.SignedAt, r.Position = "earth-1-31", later, 51 }, ""},
		"an ended key":                 {0, func(*Receipt) {}, "has been ended"},
		"a newer key":                  {3, func(*Receipt) {}, "get them again"},
		"another network":              {2, func(r *Receipt) { r.Network = "m" }, "of the network"},
		"in another outpost's name":    {0, func(r *Receipt) { r.Outpost = "earth-1" }, "signature is wrong"},
		"below every cut":              {2, func(r *Receipt) { r.ID = "mars-9" }, ""},
		"at a cut":                     {2, func(r *Receipt) { r.ID = "mars-10" }, "has dropped it"},
		"between two restores":         {2, func(r *Receipt) { r.ID = "mars-15.0000000a" }, "has dropped it"},
		"after the restores":           {2, func(r *Receipt) { r.ID = "mars-15.0000000b" }, ""},
		"after an unknown restore":     {2, func(r *Receipt) { r.ID = "mars-15.0000000c" }, "get them again"},
		"no id":                        {2, func(r *Receipt) { r.ID = "mars" }, "no payment's id"},
		"a checkpoint":                 {2, func(r *Receipt) { r.ID = "" }, "no receipt"},
	} {
		r := rent()
		c.change(&r)
		got, err := file().Receipt(signedBy(t, mars, c.generation, r) + "\r\n")
		if c.want == "" && (err != nil || *got != r) || c.want != "" && (got != nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %+v and %v, want %q", name, got, err, c.want)
		}
	}
}

func TestALeaverVouchesForNothingAfterItsLastEntry(t *testing.T) {
	keys, later := file(), noon.Add(time.Nanosecond)
	for _, last := range []time.Time{noon.Add(-time.Hour), noon, noon.Add(-time.Minute)} {
		if err := errors.Join(keys.Merge(&Keys{Network: "n", Retired: map[string]time.Time{"mars": last}}), keys.Merge(file())); err != nil {
			t.Fatal(err)
		}
	}
	signedLater, paidLater := rent(), rent()
	signedLater.SignedAt, paidLater.AcceptedAt = later, later
	for _, r := range []Receipt{rent(), signedLater, paidLater} {
		if _, err := keys.Receipt(signedBy(t, mars, 2, r)); (err == nil) != (r == rent()) {
			t.Errorf("%+v: got %v", r, err)
		}
	}
}

func TestOnlyAFinalReceiptIsACheckpoint(t *testing.T) {
	pending, checkpoint := rent(), Receipt{Checkpoint: rent().Checkpoint}
	pending.State, pending.Position, pending.Hash = "accepted", 0, ""
	for _, r := range []Receipt{rent(), checkpoint, pending} {
		if got, err := file().Checkpoint(signedBy(t, mars, 1, r)); (err == nil) != (r.Position > 0) || err == nil && *got != r.Checkpoint {
			t.Errorf("%+v: got %+v and %v", r, got, err)
		}
	}
}

func TestNoChangedReceiptIsVerified(t *testing.T) {
	jws, keys := signedBy(t, mars, 2, rent()), file()
	header := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	parts := strings.Split(jws, ".")
	changed := []string{jws + "\n" + jws, header(`{"alg":"none","kid":"mars/2","typ":"`+TypeReceipt+`"}`) + "." + parts[1] + ".", parts[0] + "." + header("null") + "." + parts[2]}
	for i := range jws {
		changed = append(changed, jws[:i], jws[:i]+string(rune(jws[i]^1))+jws[i+1:])
	}
	for _, text := range changed {
		if _, err := keys.Receipt(text); err == nil {
			t.Errorf("%s is verified", text)
		}
	}
}

func TestAFileOfKeysOnlyMovesForward(t *testing.T) {
	older := &Keys{Network: "n", Restores: []string{"mars-15.0000000a"}, Keys: []Key{keyOf(mars, 0, 0, limit), keyOf(mars, 1, 1, nil)}}
	for _, pair := range [][2]*Keys{{file(), older}, {older, file()}} {
		if err := pair[0].Merge(pair[1]); err != nil || !reflect.DeepEqual(pair[0], file()) {
			t.Errorf("got %+v and %v", pair[0], err)
		}
	}
	other := &keyring.Admin{Network: "n", Outpost: "mars", Key: keyring.Secret{9}}
	for want, change := range map[string]func(*Keys){
		"two networks":             func(k *Keys) { k.Network = "m" },
		"different restores":       func(k *Keys) { k.Restores[0] = "mars-15.0000000c" },
		"two different admin keys": func(k *Keys) { k.Keys = []Key{keyOf(other, 5, 5, nil)} },
	} {
		keys, second := file(), file()
		change(second)
		if err := keys.Merge(second); err == nil || !strings.Contains(err.Error(), want) || !reflect.DeepEqual(keys, file()) {
			t.Errorf("got %v, want %q and no change", err, want)
		}
	}
}

func TestAKeyNeedsItsCertificate(t *testing.T) {
	for name, change := range map[string]func(*Key){
		"":                    func(*Key) {},
		"another key":         func(k *Key) { k.Public = file().Keys[0].Public },
		"another outpost's":   func(k *Key) { *k = NewKey("mars", earth.Card(2, 0), earth.Warrant(2), nil) },
		"another's warrant":   func(k *Key) { *k = NewKey("mars", k.Card, earth.Warrant(2), nil) },
		"an earlier warrant":  func(k *Key) { *k = NewKey("mars", k.Card, mars.Warrant(1), nil) },
		"a card that changed": func(k *Key) { k.Card.Oldest = 0 },
	} {
		keys := file()
		change(&keys.Keys[2])
		text, _ := json.Marshal(keys)
		if got, err := ParseKeys(text); (err == nil) != (name == "") || err == nil && !reflect.DeepEqual(got, keys) {
			t.Errorf("%q: got %+v and %v", name, got, err)
		}
	}
}

func TestOnlyAPartysHomeSignsUnlessAnotherIsNamed(t *testing.T) {
	r := rent()
	r.To = "mars-2:2"
	jws := signedBy(t, mars, 2, r)
	for _, others := range [][]string{nil, {"earth-1"}} {
		if got, err := file().Receipt(jws, others...); got != nil || !errors.Is(err, ErrStranger) {
			t.Errorf("with %v named, got %+v and %v", others, got, err)
		}
	}
	if _, err := file().Receipt(jws, "mars"); err != nil {
		t.Error(err)
	}
}

func TestAPositionIsInDoubtOnlyAfterALaterRestore(t *testing.T) {
	for known, want := range []bool{true, true, false, false} {
		r := rent()
		r.Restores = known
		if got, err := file().Receipt(signedBy(t, mars, 2, r)); err != nil || file().MayHaveMoved(&got.Checkpoint) != want {
			t.Errorf("signed after %d restores: got %+v and %v", known, got, err)
		}
	}
	if file().MayHaveMoved(&Checkpoint{}) {
		t.Error("a receipt with no position is in doubt")
	}
}

func TestAKeyEndsThoughNoLaterKeyIsListed(t *testing.T) {
	r, news := rent(), &Keys{Network: "n"}
	r.Outpost = "earth-1"
	news.End("earth-1", 1)
	for _, pair := range [][2]*Keys{{file(), news}, {news, file()}} {
		if err := pair[0].Merge(pair[1]); err != nil {
			t.Fatal(err)
		}
		if _, err := pair[0].Receipt(signedBy(t, earth, 0, r)); err == nil || !strings.Contains(err.Error(), "has been ended") {
			t.Errorf("got %v", err)
		}
	}
}
