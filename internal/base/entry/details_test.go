package entry

import (
	"errors"
	"strings"
	"testing"
)

func TestUETRIsReadInEitherCaseAndWrittenInLower(t *testing.T) {
	const text = "8a562c67-ca16-48ba-b074-65581be6f011"
	for _, s := range []string{text, strings.ToUpper(text)} {
		if u, err := ParseUETR(s); err != nil || u.String() != text {
			t.Errorf("%s gave %v, %v", s, u, err)
		}
	}
	if u, err := ParseUETR(""); err != nil || !u.None() || u.String() != "" {
		t.Errorf("no text gave %v, %v", u, err)
	}
	for _, s := range []string{
		"8a562c67ca1648bab07465581be6f011", text + " ", "8a562c67-ca16-18ba-b074-65581be6f011", "8a562c67-ca16-48ba-c074-65581be6f011",
		"8a562c67-ca16-48ba-b074-65581be6f01g", "00000000-0000-0000-0000-000000000000", "8a562c67-ca16-48bab-074-65581be6f011",
	} {
		if _, err := ParseUETR(s); !errors.Is(err, ErrUETR) {
			t.Errorf("%q gave %v", s, err)
		}
	}
}

func TestDetailsAreLimitedInCharacters(t *testing.T) {
	for d, want := range map[Details]error{
		{}: nil,
		{EndToEndID: strings.Repeat("𝔸", 35), Remittance: strings.Repeat("𝔸", 140)}: nil,
		{Remittance: "two\nlines"}:             nil,
		{EndToEndID: strings.Repeat("a", 36)}:  ErrEndToEndID,
		{EndToEndID: "two\nlines"}:             ErrEndToEndID,
		{EndToEndID: "\xff"}:                   ErrEndToEndID,
		{Remittance: strings.Repeat("a", 141)}: ErrRemittance,
		{Remittance: "\xff"}:                   ErrRemittance,
		{UETR: UETR{1}}:                        ErrUETR,
	} {
		if err := d.Check(); !errors.Is(err, want) {
			t.Errorf("%+v gave %v, want %v", d, err, want)
		}
	}
}
