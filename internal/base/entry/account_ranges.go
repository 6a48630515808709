package entry

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// MaxAccountRanges keeps a token that names its accounts within one header.
const MaxAccountRanges = 16

// AccountRange is the account numbers from First to Last, both included.
type AccountRange struct{ First, Last uint32 }

// AccountRanges is a set of one outpost's account numbers. Equal sets are ==, and the zero value is empty.
type AccountRanges struct {
	// packed has the ends of each range, in order. No two ranges touch.
	packed string
}

// RangesOf is the union of some ranges.
func RangesOf(ranges ...AccountRange) AccountRanges {
	var joined []AccountRange
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b AccountRange) int { return cmp.Compare(a.First, b.First) }) {
		if n := len(joined) - 1; n >= 0 && r.First <= joined[n].Last+1 {
			joined[n].Last = max(joined[n].Last, r.Last)
		} else {
			joined = append(joined, r)
		}
	}
	packed, _ := binary.Append(nil, binary.LittleEndian, joined) // has a fixed size
	return AccountRanges{string(packed)}
}

// ParseAccountRanges reads text such as "30000-39999,41000".
func ParseAccountRanges(text string) (AccountRanges, error) {
	parts := strings.SplitN(text, ",", MaxAccountRanges+1)
	if len(parts) > MaxAccountRanges {
		return AccountRanges{}, fmt.Errorf("give at most %d ranges of accounts", MaxAccountRanges)
	}
	number := func(text string) uint32 {
		text = strings.TrimSpace(text)
		n, err := strconv.ParseUint(text, 10, numberBits)
		if err != nil || text[0] == '0' { // "30,000" must not pass for two accounts
			return 0
		}
		return uint32(n)
	}
	ranges := make([]AccountRange, len(parts))
	for i, part := range parts {
		first, last, isRange := strings.Cut(part, "-")
		if !isRange {
			last = first
		}
		if ranges[i] = (AccountRange{number(first), number(last)}); ranges[i].First == 0 || ranges[i].Last < ranges[i].First {
			return AccountRanges{}, fmt.Errorf("%.40q is not a range of accounts such as 30000-39999, with numbers from 1 to %d", part, MaxAccountNumber)
		}
	}
	return RangesOf(ranges...), nil
}

// All gives the ranges in order.
func (rs AccountRanges) All(yield func(AccountRange) bool) {
	for p := rs.packed; len(p) >= 8; p = p[8:] {
		ends := binary.LittleEndian.Uint64([]byte(p[:8]))
		if !yield(AccountRange{uint32(ends), uint32(ends >> 32)}) {
			return
		}
	}
}

// Empty reports whether the set has no number.
func (rs AccountRanges) Empty() bool { return rs.packed == "" }

// From gives the set's lowest number that is at least n, or 0.
func (rs AccountRanges) From(n uint32) uint32 {
	for r := range rs.All {
		if n <= r.Last {
			return max(n, r.First)
		}
	}
	return 0
}

// Has reports whether n is in the set.
func (rs AccountRanges) Has(n uint32) bool { return n != 0 && rs.From(n) == n }

// Count is how many numbers the set has.
func (rs AccountRanges) Count() (count uint32) {
	for r := range rs.All {
		count += r.Last - r.First + 1
	}
	return count
}

// At gives the number that has i lower ones in the set, or 0.
func (rs AccountRanges) At(i uint32) uint32 {
	for r := range rs.All {
		if i <= r.Last-r.First {
			return r.First + i
		}
		i -= r.Last - r.First + 1
	}
	return 0
}

// With gives the numbers of both sets.
func (rs AccountRanges) With(others AccountRanges) AccountRanges {
	return RangesOf(slices.AppendSeq(slices.Collect(rs.All), others.All)...)
}

// Without gives the numbers of rs that others lacks.
func (rs AccountRanges) Without(others AccountRanges) AccountRanges {
	var kept []AccountRange
	for r := range rs.All {
		for o := range others.All {
			if o.First > r.Last || o.Last < r.First {
				continue
			}
			if o.First > r.First {
				kept = append(kept, AccountRange{r.First, o.First - 1})
			}
			r.First = o.Last + 1
		}
		if r.First <= r.Last {
			kept = append(kept, r)
		}
	}
	return RangesOf(kept...)
}

// Overlaps reports whether the sets share a number.
func (rs AccountRanges) Overlaps(others AccountRanges) bool { return rs.Without(others) != rs }

// Includes reports whether rs has every number of others.
func (rs AccountRanges) Includes(others AccountRanges) bool { return others.Without(rs).Empty() }

func (rs AccountRanges) String() string {
	var parts []string
	for r := range rs.All {
		parts = append(parts, fmt.Sprintf("%d-%d", r.First, r.Last))
	}
	return strings.Join(parts, ",")
}

// MarshalText gives what String does.
func (rs AccountRanges) MarshalText() ([]byte, error) { return []byte(rs.String()), nil }

// UnmarshalText reads what String gave.
func (rs *AccountRanges) UnmarshalText(text []byte) error {
	var ranges []AccountRange
	for part := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == ',' }) { // the result of Without may have more parts than a token
		one, err := ParseAccountRanges(part)
		if err != nil {
			return err
		}
		ranges = slices.AppendSeq(ranges, one.All)
	}
	*rs = RangesOf(ranges...)
	return nil
}

// Bank is one of the banks that share an outpost, as a token of it knows it. The zero Bank is none.
type Bank struct {
	// ID counts up from MaxAccountNumber+1, and is never used twice. A bank from format 5 has the lowest account number that it began with.
	ID       uint32        `json:"id"`
	Accounts AccountRanges `json:"accounts"`
}

// Scope is the account beside whose keys those of the bank are stored. The account has nothing else to do with the bank.
func (b Bank) Scope(home Outpost) Account { return NewAccount(home, b.ID&MaxAccountNumber) }
