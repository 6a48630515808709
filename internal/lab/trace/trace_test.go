package trace

import (
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
)

func collect[T any](rows iter.Seq2[T, error]) (all []T, err error) {
	for row, err := range rows {
		if err != nil {
			return all, err
		}
		all = append(all, row)
	}
	return all, nil
}

func paymentsOf(t *testing.T, text string) ([]Payment, error) {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, paymentsTable.file), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return collect(Payments(dir, network.Reference()))
}

func TestRandomTraceReadsBack(t *testing.T) {
	recipe := Recipe{Network: network.Reference(), Seed: 3, Accounts: 200, Rate: 5, Length: time.Hour, FaultEvery: time.Minute}
	read := func() ([]network.Opening, []Payment, []Fault) {
		dir := t.TempDir()
		if err := recipe.Write(dir); err != nil {
			t.Fatal(err)
		}
		if recipe.Write(dir) == nil {
			t.Error("a trace was overwritten")
		}
		openings, badAccounts := collect(Openings(dir, recipe.Network))
		payments, badPayments := collect(Payments(dir, recipe.Network))
		faults, badFaults := collect(Faults(dir))
		if badAccounts != nil || badPayments != nil || badFaults != nil {
			t.Fatal(badAccounts, badPayments, badFaults)
		}
		return openings, payments, faults
	}
	openings, payments, faults := read()
	if _, samePayments, sameFaults := read(); !slices.Equal(payments, samePayments) || !slices.Equal(faults, sameFaults) {
		t.Error("one recipe gave two traces")
	}
	keys := map[string]bool{}
	for i, p := range payments {
		if keys[p.Key] = true; i > 0 && p.At < payments[i-1].At {
			t.Fatalf("payment %d is out of order", i)
		}
	}
	if retries := len(payments) - len(keys); len(openings) != 200 || len(keys) < 17_000 || len(keys) > 19_000 || retries < 100 || retries > 300 {
		t.Errorf("%d accounts, %d keys and %d retries", len(openings), len(keys), retries)
	}
	for _, action := range lab.Actions {
		if used := slices.ContainsFunc(faults, func(f Fault) bool { return f.Action == action.Name }); !used && action.Name != "save" {
			t.Errorf("none of %d faults is %s", len(faults), action.Name)
		}
	}
}

func TestPaymentsAsOtherProgramsWriteThem(t *testing.T) {
	got, err := paymentsOf(t, "\ufeffat_ms,key,from,to,amount,memo\r\n0,a,mars:1,luna:2,5,\"x,\"\"y\"\"\"\r\n1.5,b,mars:1,pluto:2,0\r\n")
	from := entry.NewAccount(network.Mars, 1)
	want := []Payment{{0, "a", from, "luna:2", 5, `x,"y"`}, {1500 * time.Microsecond, "b", from, "pluto:2", 0, ""}}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	if faults, err := collect(Faults(t.TempDir())); len(faults) > 0 || err != nil {
		t.Errorf("with no file of faults, got %v, %v", faults, err)
	}
}

func TestAQuotedHeaderAfterAByteOrderMark(t *testing.T) {
	got, err := paymentsOf(t, "\ufeff"+`"at_ms","key","from","to","amount","memo"`+"\r\n"+`"0","a","mars:1","luna:2","5",""`)
	if err != nil || len(got) != 1 || got[0].Amount != 5 {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestBadRowsAreNamed(t *testing.T) {
	const header = "at_ms,key,from,to,amount,memo\n"
	for text, want := range map[string]string{
		"at,key\n":                            "line 1: the first row must be",
		header + "0,a,mars:1,luna:2,12.50,\n": `line 2: "12.50" is not a whole number`,
		header + "-1,a,mars:1,luna:2,1,\n":    `line 2: "-1" is not a time`,
		header + "0,a,pluto:1,luna:2,1,\n":    "no outpost",
		header + "0,a\n":                      "2 columns",
	} {
		if _, err := paymentsOf(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzPayments(f *testing.F) {
	f.Add("at_ms,key,from,to,amount\n0,a,mars:1,luna:2,5\n")
	f.Fuzz(func(t *testing.T, text string) {
		payments, _ := paymentsOf(t, text)
		for _, p := range payments {
			if p.At < 0 || p.From.None() {
				t.Errorf("read %+v", p)
			}
		}
	})
}
