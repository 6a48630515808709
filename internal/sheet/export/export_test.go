package export

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// history is a final history, and the Source of its numbers.
type history []Row

func newHistory(rows int) history {
	h, numbers := make(history, rows), [5]entry.Number{}
	for i := range h {
		stream := entry.Outpost(i % 4)
		if i > rows*2/3 { // a stream that first shows deep inside a page
			stream = entry.Outpost(i % 5)
		}
		numbers[stream]++
		h[i] = Row{Position: entry.Position(i + 1), ID: entry.ID{Stream: stream, Number: numbers[stream]}, Entry: entry.Entry{
			Stamp: entry.Stamp(1.8e18 + i*2_500_001), AcceptedAt: entry.Time(1.8e18 + i*1_000_000), Amount: entry.Amount(i),
			From: entry.NewAccount(stream, uint32(1+i%9000)), To: entry.NewAccount(3, uint32(1+i%777)),
		}}
		if i%10 == 0 {
			h[i].Memo = "rent 123456"
		}
		if i > 100 && i%7 == 0 {
			h[i].Extras = entry.Extra{More: i%2 == 0, InDoubt: i%3 == 0, Release: entry.Time(i % 5)}.Pack()
		}
	}
	return h
}

func (h history) GetHistory(_ context.Context, r *api.HistoryRequest) (*api.HistoryPage, error) {
	row := h[min(r.Since.GetPosition()-1, uint64(len(h)-1))]
	return &api.HistoryPage{Entries: []*api.Entry{{Number: uint64(row.ID.Number)}}}, nil
}

func (h history) page() *api.HistoryPage {
	page := &api.HistoryPage{Count: uint32(len(h)), LastPosition: uint64(h[len(h)-1].Position)}
	for i := range h {
		page.Packed = h[i].AppendCanonical(page.Packed, h[i].ID.Stream)
	}
	return page
}

func TestPackedPagesGiveEachRowItsNumber(t *testing.T) {
	all, encoder := newHistory(30_000), Encoder{Network: network.Reference(), Format: JSONLines}
	var got bytes.Buffer
	h := History{Encoder: encoder, Source: all, To: &got}
	for _, rows := range []history{all[101:103], all[103:9000], all[9000:]} {
		if err := h.Write(t.Context(), rows.page()); err != nil {
			t.Fatal(err)
		}
	}
	var want []byte
	for i := 101; i < len(all); i++ {
		want = encoder.Append(want, &all[i])
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Error("the packed pages were written differently from their rows")
	}
}

func TestPackedPagesGiveLaterIncarnationsTheirIDs(t *testing.T) {
	all := newHistory(12)
	page := all.page()
	page.Incarnations = []string{"mars-2.0000abcd", "luna-9.00000001", "mars-3.7f3a9c01"}
	for _, encoder := range []Encoder{{Format: JSONLines}, {Format: CSV, IDColumn: true}} {
		var got bytes.Buffer
		encoder.Network = network.Reference()
		if err := (&History{Encoder: encoder, Source: all, To: &got}).Write(t.Context(), page); err != nil {
			t.Fatal(err)
		}
		lines := strings.Split(got.String(), "\n")
		for i, id := range map[int]string{3: "mars-1", 6: "luna-2", 7: "mars-2.0000abcd"} {
			if !strings.HasSuffix(strings.TrimRight(lines[i], `"},`), id) {
				t.Errorf("want the id %s in %s", id, lines[i])
			}
		}
	}
	if err := (&History{Encoder: Encoder{Network: network.Reference()}, Source: all, To: io.Discard}).Write(t.Context(), page); !errors.Is(err, errRestored) {
		t.Errorf("CSV with no column for ids went on after a restore: %v", err)
	}
}

func TestADateInDoubtIsMarkedInEveryFormat(t *testing.T) {
	n, rows := network.Reference(), newHistory(4)
	n.Genesis = rows[0].AcceptedAt.UTC()
	rows[1].AcceptedAt, rows[1].Stamp = rows[0].AcceptedAt, entry.OpeningsEnd(rows[0].AcceptedAt)+1
	rows[3].Extras = entry.Extra{InDoubt: true}.Pack()
	for i, want := range []bool{false, true, false, true} {
		var marked struct {
			InDoubt bool `json:"date_in_doubt"`
		}
		if err := json.Unmarshal((&Encoder{Network: n, Format: JSONLines}).Append(nil, &rows[i]), &marked); err != nil {
			t.Fatal(err)
		}
		if marked.InDoubt != want {
			t.Errorf("row %d is marked in JSON: %v", i, marked.InDoubt)
		}
		for _, e := range []Encoder{{Network: n}, {Network: n, IDColumn: true}, {Network: n, ByID: true}, {Network: n, Account: rows[i].To}} {
			lines, err := csv.NewReader(bytes.NewReader(e.Append([]byte(e.Header()), &rows[i]))).ReadAll()
			if err != nil || (lines[1][slices.Index(lines[0], "date_in_doubt")] == "true") != want {
				t.Errorf("row %d in CSV is %v: %v", i, lines, err)
			}
		}
	}
}

func TestNoCellIsAFormula(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@a": "'@a", "＝1": "'＝1", " =1": " '=1", "\t=1": "\"'\t'=1\"",
		"a;=1": `"a;'=1"`, "a\n@b": "\"a\n'@b\"", `"=1"`: `"""'=1"""`, "a-b = c": "a-b = c", "a,b": `"a,b"`,
	} {
		if got := string(AppendCell(nil, text)); got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func FuzzRow(f *testing.F) {
	f.Add("=cmd|' /C calc'!A0", int64(1<<53+1), int64(1.8e18+7))
	f.Add("\"a\"\\\x1b[2J\r\n\u009b\u2028火", int64(1), int64(-1))
	f.Fuzz(func(t *testing.T, memo string, amount, stamp int64) {
		if !utf8.ValidString(memo) {
			t.Skip("the ledger has no such memo")
		}
		row := &Row{Entry: entry.Entry{Memo: memo, Amount: entry.Amount(amount), Stamp: entry.Stamp(stamp)}}
		write := func(format Format) []byte {
			return (&Encoder{Network: network.Reference(), Format: format}).Append(nil, row)
		}
		var back struct {
			Memo   string
			Amount int64 `json:"amount_minor,string"`
			Stamp  time.Time
		}
		if err := json.Unmarshal(write(JSONLines), &back); err != nil || back.Memo != memo || back.Amount != amount || back.Stamp.UnixNano() != stamp {
			t.Errorf("JSON came back as %+v, %v", back, err)
		}
		for _, format := range []Format{JSONLines, ScreenCSV} {
			if line := strings.TrimSuffix(string(write(format)), "\n"); strings.ContainsFunc(line, words.Unsafe) {
				t.Errorf("%q is not safe on a terminal", line)
			}
		}
		records, err := csv.NewReader(bytes.NewReader(write(CSV))).ReadAll()
		if err != nil || len(records) != 1 || len(records[0]) != 12 || strings.IndexAny(records[0][8], "=+-@\t\r") == 0 {
			t.Errorf("CSV came back as %q, %v", records, err)
		}
	})
}

func FuzzPackedPage(f *testing.F) {
	all := newHistory(5)
	f.Add(all.page().Packed, uint32(5))
	f.Add(all.page().Packed[:100], uint32(2))
	f.Fuzz(func(t *testing.T, packed []byte, count uint32) {
		var out bytes.Buffer
		h := History{Encoder: Encoder{Network: network.Reference(), Format: JSONLines}, Source: all, To: &out}
		err := h.Write(t.Context(), &api.HistoryPage{Packed: packed, Count: count, LastPosition: uint64(count)})
		if lines := bytes.Count(out.Bytes(), []byte("\n")); err == nil && lines != int(count) {
			t.Errorf("%d lines for %d entries", lines, count)
		}
	})
}

func BenchmarkHistory(b *testing.B) {
	all := newHistory(api.MaxPackedPage)
	page := all.page()
	for name, format := range map[string]Format{"csv": CSV, "jsonl": JSONLines} {
		b.Run(name, func(b *testing.B) {
			h := History{Encoder: Encoder{Network: network.Reference(), Format: format}, Source: all, To: io.Discard}
			for b.Loop() {
				if err := h.Write(b.Context(), page); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*len(all))/b.Elapsed().Seconds(), "rows/s")
		})
	}
}

func TestADaysLinesInTransitHaveIDsOfTheirOwn(t *testing.T) {
	day := &api.Day{Id: "mars-9"}
	for _, format := range []Format{CSV, JSONLines} {
		encoder := Encoder{Network: network.Reference(), Format: format, ByID: true}
		for change, id := range map[int64]string{-5: "mars-9/DBIT", 5: "mars-9/CRDT"} {
			row, err := encoder.Row(day.InTransit("mars:1", change))
			if line := string(encoder.Append(nil, &row)); err != nil || !strings.Contains(line, id) {
				t.Errorf("want the id %s in %s: %v", id, line, err)
			}
		}
	}
}
