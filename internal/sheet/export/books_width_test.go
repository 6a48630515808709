package export

import (
	"encoding/csv"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/sheet/books"
)

func TestALineWithOnlyABalanceHasEveryColumn(t *testing.T) {
	line := new(Encoder).AppendLine(nil, &books.Line{Account: &api.Books_Account{Account: "mars:1"}, Balance: 1250}, nil)
	if rows, err := csv.NewReader(strings.NewReader(LineHeader + string(line))).ReadAll(); err != nil || rows[1][4] != "12.50" {
		t.Errorf("%q reads as %v: %v", line, rows, err)
	}
}
