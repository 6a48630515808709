package detaillog

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

func randomUETR(random *rand.Rand) (u entry.UETR) {
	for i := range u {
		u[i] = byte(random.Uint32())
	}
	u[6], u[8] = u[6]&15|0x40, u[8]&63|0x80
	return u
}

var someWords = strings.Fields("for the rent of March invoice order Acme Supplies Ltd oxygen water delivery as agreed Müller счёт 請求書 A b")

// randomText gives up to so many characters, in one of the styles that the coding tells apart.
func randomText(random *rand.Rand, most int) string {
	var text string
	switch random.IntN(9) {
	case 1:
		text = fmt.Sprintf("INV-2031-%06d", random.IntN(40))
	case 2:
		text = fmt.Sprintf("%x", random.Uint64())
	case 3:
		text = fmt.Sprintf("%X/%d%d", random.Uint64(), random.Uint64(), random.IntN(3))
	case 4, 5:
		for range random.IntN(30) {
			text += someWords[random.IntN(len(someWords))] + []string{" ", " ", ", ", "7", "~"}[random.IntN(5)]
		}
		if random.IntN(2) == 0 {
			text = strings.ToUpper(text)
		}
	case 6:
		for range most {
			text += string(rune(0x20 + random.IntN(0x5f) + random.IntN(2)*0x1f000))
		}
	case 7:
		text = fmt.Sprintf("%016d", random.Uint64()%1e16>>random.IntN(50))
	case 8:
		text = strings.Repeat("1a", most)[:most-1] + fmt.Sprint(random.IntN(10))
	}
	return string([]rune(text)[:min(most, len([]rune(text)))])
}

func randomRecord(random *rand.Rand, key uint64) Record {
	r := Record{Key: key, Details: entry.Details{EndToEndID: randomText(random, entry.MaxEndToEndIDRunes), Remittance: randomText(random, entry.MaxRemittanceRunes)}}
	if random.IntN(8) > 0 {
		r.Check, r.UETR = uint16(random.Uint32()), randomUETR(random)
	}
	return r
}

func TestRecordsComeBackAndStayWithinWhatFitsPromised(t *testing.T) {
	var e Encoder
	var d Decoder
	for seed := range uint64(200) {
		random, size := rand.New(rand.NewPCG(seed, 0)), []int{1000, 4000, 64 << 10}[seed%3]
		var want []Record
		e.Reset()
		for key := uint64(0); ; {
			key += 1 + random.Uint64()>>(63-random.IntN([]int{4, 64}[seed%2]))
			r := randomRecord(random, key)
			if !e.Fits(&r, size) {
				break
			}
			e.Add(&r)
			if want = append(want, r); countBytes+(e.out.Len()+7)/8 > size {
				t.Fatalf("seed %d: %+v didn't fit", seed, r)
			}
		}
		if got, err := d.Decode(nil, e.AppendTo(nil)); err != nil || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %d records came back as %d others: %v", seed, len(want), len(got), err)
		}
	}
}

// Pages and parcels that have been written depend on these bytes.
func TestTheBytesOfRecords(t *testing.T) {
	u, _ := entry.ParseUETR("8a562c67-ca16-48ba-b074-65581be6f011")
	var e Encoder
	for _, r := range []Record{
		{7, 0x1234, entry.Details{UETR: u, EndToEndID: "INV-1041", Remittance: "Rent for March, flat 12"}},
		{9, 0x5678, entry.Details{EndToEndID: "INV-1043", Remittance: "Rent for May é 1043"}},
		{900, 0, entry.Details{EndToEndID: "0fa3", Remittance: "Rent for March, flat 95"}},
		{901, 0, entry.Details{EndToEndID: "INV-7777", Remittance: "請求書"}},
	} {
		e.Add(&r)
	}
	const want = "0485a79168a17cc662a5a88b5865747004bcf9c6186ad5039f08a28e1d499bbab8a83703511c3fba2c30350f86f1ac3c25a2d3db0c60fd877faae633414c08a724bc8e7dc5c2bce6d15717cd6305cd377101"
	if got := hex.EncodeToString(e.AppendTo(nil)); got != want {
		t.Errorf("got %s", got)
	}
}

func bankRecords(n int, text func(*rand.Rand) string) []Record {
	random, records, key := rand.New(rand.NewPCG(1, 2)), make([]Record, n), uint64(0)
	for i := range records {
		key += 1 + uint64(random.ExpFloat64()*15)
		id := fmt.Sprint("INV-", 1_000_000+random.IntN(9_000_000))
		records[i] = Record{key, uint16(random.Uint32()) | 1, entry.Details{UETR: randomUETR(random), EndToEndID: id, Remittance: text(random)}}
	}
	return records
}

var bankTexts = []struct {
	name string
	text func(*rand.Rand) string
	// most is the bytes of a record in a page.
	most float64
}{
	{"no text", func(*rand.Rand) string { return "" }, 23},
	{"two words and a number on half", func(r *rand.Rand) string {
		return []string{"", fmt.Sprint(someWords[r.IntN(8)], " ", someWords[r.IntN(8)], " ", 100_000+r.IntN(900_000))}[r.IntN(2)]
	}, 27},
	{"eight words", func(r *rand.Rand) (text string) {
		for range 8 {
			text += someWords[r.IntN(15)] + " "
		}
		return text
	}, 35},
}

func TestBanksReferencesTakeUnderThirtyBytes(t *testing.T) {
	for _, c := range bankTexts {
		records := bankRecords(4000, c.text)
		for _, size := range []int{bodyBytes, 64 << 10} {
			var e Encoder
			for i := 0; e.Fits(&records[i], size); i++ {
				e.Add(&records[i])
			}
			each := float64(len(e.AppendTo(nil))) / float64(e.Len())
			if t.Logf("%s, in %d bytes: %.1f each", c.name, size, each); each > c.most {
				t.Errorf("that is over %v", c.most)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		var e Encoder
		for random, key := rand.New(rand.NewPCG(seed, 1)), uint64(1); key < 6; key++ {
			e.Add(new(randomRecord(random, key)))
		}
		f.Add(e.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _ := new(Decoder).Decode(nil, data)
		for _, r := range records {
			if max(len(r.EndToEndID), len(r.Remittance)) > entry.MaxMemoBytes+1<<lengthBits {
				t.Fatalf("a record has %d and %d bytes of text", len(r.EndToEndID), len(r.Remittance))
			}
		}
	})
}

func BenchmarkRecords(b *testing.B) {
	for _, c := range bankTexts {
		records := bankRecords(1<<14, c.text)
		var e Encoder
		var page []byte
		b.Run("add/"+c.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				r := &records[i%len(records)]
				if !e.Fits(r, bodyBytes) {
					page = e.AppendTo(page[:0])
					e.Reset()
				}
				e.Add(r)
			}
		})
		b.Run("decode a page/"+c.name, func(b *testing.B) {
			var d Decoder
			for b.Loop() {
				if _, err := d.Decode(nil, page); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Replicas must write the same pages, so no change to the encoder may alter a byte.
func TestTheCodingIsPinned(t *testing.T) {
	random, sum := rand.New(rand.NewPCG(5, 5)), xxh3.New()
	var records []Record
	for key := range uint64(3000) {
		records = append(records, randomRecord(random, key+1))
	}
	for _, c := range bankTexts {
		records = append(records, bankRecords(1000, c.text)...)
	}
	for _, size := range []int{bodyBytes, 64 << 10} {
		var e Encoder
		for i := range records {
			if !e.Fits(&records[i], size) {
				_, _ = sum.Write(e.AppendTo(nil)) // a hash never fails
				e.Reset()
			}
			e.Add(&records[i])
		}
		_, _ = sum.Write(e.AppendTo(nil))
	}
	if got := sum.Sum64(); got != 0x53f3e74d68ada50f {
		t.Errorf("the coding has the hash %#x", got)
	}
}
