package entry

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"
)

// History hashes depend on these bytes.
func TestTheCanonicalBytesOfExtraFields(t *testing.T) {
	const fields = "0100000000000000" + "0200000000000000" + "0300000000000000" + "04000000" + "05000000" + "06"
	for want, x := range map[string]Extra{
		"02" + "0200":        {},
		"82" + "0300" + "01": {More: true},
		"82" + "0300" + "40": {OfBank: true},
		"82" + "0300" + "80": {Detailed: true},
		"82" + "0300" + "02": {InDoubt: true},
		"82" + "1c00" + "0f" + "0700000000000000" + "08" + "0900000000000000" + "0a00000000000000": {true, true, 7, ID{8, 9, 10}, 0, 0, 0, 0, false, false},
		"82" + "1300" + "20" + "0d00000000000000" + "0e00000000000000":                             {Sum: 13, Until: 14},
		"82" + "1b00" + "14" + "0700000000000000" + "0b00000000000000" + "0c00000000000000":        {Release: 7, Last: 11, Final: 12},
	} {
		e := Entry{Stamp: 1, AcceptedAt: 2, Amount: 3, From: 4, To: 5, Kind: Deposit, Memo: "hi", Extras: x.Pack()}
		if got := hex.EncodeToString(e.AppendCanonical(nil, 6)); got != fields+want+"6869" {
			t.Errorf("%+v gives %s", x, got)
		}
		text, _ := json.Marshal(e)
		var back Entry
		if err := json.Unmarshal(text, &back); err != nil || back != e || strings.Contains(string(text), "Extras") == e.Extras.None() {
			t.Errorf("%s came back as %+v: %v", text, back, err)
		}
	}
}

func TestOnlyCanonicalExtraFieldsAreRead(t *testing.T) {
	for _, text := range []string{"00", "10", "20", "8000", "04", "040000000000000000", "0801", "0100", "x"} {
		var x Extras
		if err := x.UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%s was read as %+v", text, x.Fields())
		}
	}
}
