package audit

import (
	"bytes"
	"crypto/sha256"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/receipt"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/labtest"
)

func TestAudit(t *testing.T) {
	// The openings fill more than one page.
	const accounts = 40_000
	l := labtest.Start(t, lab.Options{Outposts: 2, Openings: network.Listed(labtest.Openings(2, accounts))})
	c, err := l.Client(0)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	answer, err := c.Pay(t.Context(), &api.Payment{Key: "k", From: "earth-1:1", To: "earth-2:1", AmountMinor: 1250})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.GetPayment(t.Context(), &api.GetPaymentRequest{Id: answer.Id, WaitFor: api.StateFinal}); err != nil {
		t.Fatal(err)
	}
	run := func(receipts string, checkpoint *Checkpoint) *Result {
		t.Helper()
		a := Audit{Network: l.Network, Clients: []*client.Client{c, nil}, Checkpoint: checkpoint}
		if a.Receipts, err = ReadReceipts(strings.NewReader(receipts), l.Network, nil); err != nil {
			t.Fatal(err)
		}
		result, err := a.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return result
	}

	good := run(`{"outcome":"accepted","id":"`+answer.Id+`","amount_minor":"1250"} {"outcome":"refused"}`, nil)
	first := good.Outposts[0]
	if !good.Verified || good.Complete || good.Outposts[1].Checked || good.ReceiptsFinal != 1 || good.ReceiptsLeftOut != 1 ||
		first.FinalPosition != 2*accounts+1 || first.Payments != 1 || first.Money != 2*accounts*labtest.Balance {
		t.Fatalf("got %+v", good)
	}
	repeated := "id,amount_minor\n" + strings.Repeat(answer.Id+",1250\n", 5)
	if got := run(repeated, nil); !got.Verified || got.ReceiptsFinal != 1 {
		t.Errorf("five copies of a receipt gave %+v", got)
	}
	if run(repeated+answer.Id+",1251\n", nil).Verified {
		t.Error("a false copy after true ones was verified")
	}
	hash, _ := ParseHash(first.FinalHash)
	if again := run("", &Checkpoint{first.FinalPosition, hash}); !again.Verified {
		t.Errorf("its own checkpoint gave %v", again.Findings)
	}

	for rule, result := range map[check.Rule]*Result{
		check.RuleExactlyOnce: run("id,amount_minor\n"+answer.Id+",1251\n", nil),
		check.RuleRead:        run("id\nearth-1-99999\n", nil),
		check.RulePrefix:      run("", &Checkpoint{first.FinalPosition - 1, hash}),
	} {
		if result.Verified || result.Findings[0].Rule != rule {
			t.Errorf("want %s to be broken, got %+v", rule, result)
		}
	}

	// Only the outpost that was not asked could tell these from what is still on its way.
	ahead := &Checkpoint{first.FinalPosition + 1, hash}
	for _, result := range []*Result{run("id\nearth-2-99999\n", nil), run("", ahead)} {
		if result.Verified || len(result.Findings) > 0 || len(result.Unfinished) != 1 {
			t.Errorf("want a check that is not finished, got %+v", result)
		}
	}
	other, err := l.Client(1)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	everywhere := Audit{Network: l.Network, Clients: []*client.Client{c, other}, Checkpoint: ahead}
	if result, err := everywhere.Run(t.Context()); err != nil || result.Verified || result.Findings[0].Rule != check.RuleGrowth {
		t.Errorf("a checkpoint beyond every history gave %+v, %v", result, err)
	}

	compressed := export(t.Context(), c, 0, uint64(first.FinalPosition), true)
	defer compressed.Close()
	if packed, err := io.ReadAll(compressed); err != nil || sha256.Sum256(packed) != hash {
		t.Errorf("the compressed export differs: %v", err)
	}
}

func TestOnlyAcceptedPaymentsAreReceipts(t *testing.T) {
	const objects = `{"error":"\"1,0\" is not an amount"}
{"outcome":"accepted","id":"mars-1","account":"mars:6","amount_minor":"500"}
{"outcome":"accepted","id":"mars-2","kind":"open","to":"mars:7","amount_minor":"0"}
{"outcome":"accepted","id":"mars-3","from":"mars:6","to":"mars:7","amount_minor":"100"}
`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(objects)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"appended results":   objects,
		"the same in UTF-16": utf16,
		"a statement":        "id,kind,from,to,amount_minor\nmars-2,freeze,mars:6,,0\nmars-3,payment,mars:6,mars:7,100\n",
	} {
		got, err := ReadReceipts(strings.NewReader(text), network.Reference(), nil)
		if err != nil || len(got.Payments) != 1 || got.Payments[0].ID.Number != 3 || got.Payments[0].Amount != 100 {
			t.Errorf("%s gave %+v, %v", name, got, err)
		}
	}
}

func TestBadReceiptsNameTheirPlace(t *testing.T) {
	for text, want := range map[string]string{
		"id,to\nmars-1,mars:1\nmars-2,pluto:1\n": "row 2",
		"reference,amount\na,1\n":                `no column "id"`,
		`{"id":"mars-1"} {"outcome":"accepted"}`: "object 2",
		`{"id":"mars-1","amount_minor":"12.50"}`: "minor units",
	} {
		if _, err := ReadReceipts(strings.NewReader(text), network.Reference(), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzReadReceipts(f *testing.F) {
	f.Add([]byte("\ufeffid,from,amount_minor\nmars-1,mars:2,5\n"))
	f.Add([]byte(`{"id":"mars-1","amount_minor":5}`))
	n := network.Reference()
	f.Fuzz(func(t *testing.T, text []byte) {
		receipts, _ := ReadReceipts(bytes.NewReader(text), n, func() (*receipt.Keys, error) { return new(receipt.Keys), nil })
		for _, r := range receipts.Payments {
			if r.ID.Number == 0 || r.ID.Stream >= entry.Outpost(len(n.Outposts)) || r.Amount < 0 {
				t.Errorf("read %+v", r)
			}
		}
	})
}
