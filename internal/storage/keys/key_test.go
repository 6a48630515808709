package keys

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

const sampleUUID = "0190f3a2-7b1c-7def-8abc-0123456789ab"

func TestDistinctTextsAreDistinctKeys(t *testing.T) {
	texts := []string{
		"", "a", "A", "a ", "a\x00", strings.Repeat("x", MaxText), strings.Repeat("x", MaxText-1) + "y",
		sampleUUID, strings.ToUpper(sampleUUID), strings.Replace(sampleUUID, "f", "F", 1),
		strings.ReplaceAll(sampleUUID, "-", ""), strings.Replace(sampleUUID, "-", "_", 1),
		strings.Replace(sampleUUID, "f", "g", 1), strings.Replace(sampleUUID, "-7def", "-4def", 1),
		"00000000-0000-0000-0000-000000000000", strings.Repeat("\x00", uuidBytes),
	}
	seen := map[Key]string{}
	for _, text := range texts {
		if other, ok := seen[Make(1, text)]; ok {
			t.Errorf("%q and %q are the same key", text, other)
		}
		seen[Make(1, text)] = text
		if Make(1, text) == Make(2, text) {
			t.Errorf("%q is the same key in two scopes", text)
		}
	}
}

func TestUUIDsArePackedWithoutAllocation(t *testing.T) {
	for _, text := range []string{sampleUUID, strings.ToUpper(sampleUUID)} {
		compact := AppendText(nil, text)
		if len(compact) != 17 {
			t.Errorf("%s takes %d bytes", text, len(compact))
		}
		if n := testing.AllocsPerRun(10, func() {
			if k, _, err := keyFrom(1, compact); err != nil || k != Make(1, text) || k.family() != familyTimed {
				t.Errorf("%s reads as %v, %v", text, k, err)
			}
		}); n != 0 {
			t.Errorf("reading %s allocates %v times", text, n)
		}
	}
}

func TestReadRefusesWhatAppendTextNeverWrites(t *testing.T) {
	for name, src := range map[string][]byte{
		"nothing":                  nil,
		"short text":               {3, 'a', 'b'},
		"short UUID":               AppendText(nil, sampleUUID)[:16],
		"unknown form":             append([]byte{formUpperUUID + 1}, make([]byte, 80)...),
		"UUID as text":             append([]byte{uuidLength}, sampleUUID...),
		"capitals with no letters": append([]byte{formUpperUUID}, bytes.Repeat([]byte{0x98}, uuidBytes)...),
	} {
		if _, _, err := keyFrom(1, src); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
