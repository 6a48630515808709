package sheet

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

func TestASheetsDetails(t *testing.T) {
	const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"
	read := func(cells string, ignore ...string) (*entry.Details, error) {
		text := "reference,from,to,amount,UETR,EndToEndId,Remittance\nr1,mars:1,mars:2,1.00," + cells + "\n"
		payments, _, err := Payments(strings.NewReader(text), network.Reference(), Options{Ignore: ignore})
		if err != nil {
			return nil, err
		}
		return payments[0].Details, nil
	}
	if d, err := read(strings.ToUpper(uetr) + `,0041,"Seeds, soil"`); err != nil || d.UETR.String() != uetr || d.EndToEndID != "0041" || d.Remittance != "Seeds, soil" {
		t.Errorf("got %+v, %v", d, err)
	}
	if d, err := read(",,"); err != nil || d != nil {
		t.Errorf("the reference must stay private, and there is %+v, %v", d, err)
	}
	if d, err := read("none,inv-1,Our own note", "uetr", "remittance"); err != nil || *d != (entry.Details{EndToEndID: "inv-1"}) {
		t.Errorf("with ignored columns: %+v, %v", d, err)
	}
	for cells, want := range map[string]string{
		"1041,,": "UUID of version 4", ",1.23E+11,": "shortened", "," + strings.Repeat("x", 36) + ",": "35 characters", ",," + strings.Repeat("x", 141): "140 characters",
	} {
		if _, err := read(cells); err == nil || !strings.Contains(err.Error(), "row 2") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", cells, err, want)
		}
	}
}

func TestNumbersThatASpreadsheetHasRewrittenReachNoPayee(t *testing.T) {
	read := func(column string, cells ...string) ([]Payment, error) {
		text := "reference,from,to,amount," + column + "\n"
		for i, cell := range cells {
			text += "r" + string(rune('a'+i)) + ",mars:1,mars:2,1.00," + cell + "\n"
		}
		payments, _, err := Payments(strings.NewReader(text), network.Reference(), Options{})
		return payments, err
	}
	for _, column := range []string{"end_to_end_id", "remittance"} {
		for _, cells := range [][]string{{"8.17264E+20"}, {"202701150000004000", "inv-1"}, {"2027011500000040", "2027011500000050", "2027011500000060"}} {
			if _, err := read(column, cells...); err == nil || !strings.Contains(err.Error(), "row 2: "+column) {
				t.Errorf("%s %q: got %v", column, cells, err)
			}
		}
		// One number in ten ends in a zero, one whole number shows that the others are whole, and an apostrophe marks text.
		for _, cells := range [][]string{{"2027011500000040"}, {"202701150000004000", "202701150000004728"}, {"'202701150000004000"}} {
			got, err := read(column, cells...)
			if err != nil || got[0].Details.EndToEndID+got[0].Details.Remittance != strings.TrimPrefix(cells[0], "'") {
				t.Errorf("%s %q: got %+v, %v", column, cells, got, err)
			}
		}
	}
}
