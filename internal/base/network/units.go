package network

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// The network file spells every quantity with its unit, so that 2 can't be
// taken for 2% by one reader and 200% by another. The types are structs
// because the TOML decoder would put a bare number straight into a numeric type.

type duration struct{ v time.Duration }

func (d duration) MarshalText() ([]byte, error) { return []byte(d.v.String()), nil }

func (d *duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf(`%q is not a duration such as "1.3s" or "22m"`, text)
	}
	d.v = v
	return nil
}

type fraction struct{ v float64 }

// Shifting the exponent in text, not multiplying, keeps 0.1% exactly 0.001.
func (f fraction) MarshalText() ([]byte, error) {
	mantissa, exponent, _ := strings.Cut(strconv.FormatFloat(f.v, 'e', -1, 64), "e")
	power, _ := strconv.Atoi(exponent)
	percent, err := strconv.ParseFloat(fmt.Sprintf("%se%d", mantissa, power+2), 64)
	return append(strconv.AppendFloat(nil, percent, 'f', -1, 64), '%'), err
}

func (f *fraction) UnmarshalText(text []byte) error {
	number, ok := strings.CutSuffix(string(text), "%")
	v, err := strconv.ParseFloat(strings.TrimSpace(number)+"e-2", 64)
	if !ok || err != nil {
		return fmt.Errorf(`%q is not a percentage such as "2%%"`, text)
	}
	f.v = v
	return nil
}

// size is a replica's memory. A nil one is the default.
type size struct{ v int64 }

func sizeOf(bytes int64) *size {
	if bytes == 0 {
		return nil
	}
	return &size{bytes}
}

func (s *size) bytes() int64 {
	if s == nil {
		return 0
	}
	return s.v
}

func (s *size) MarshalText() ([]byte, error) {
	if s.v%(1<<30) == 0 {
		return fmt.Appendf(nil, "%d GiB", s.v>>30), nil
	}
	return fmt.Appendf(nil, "%d MiB", s.v>>20), nil
}

func (s *size) UnmarshalText(text []byte) error {
	if !s.parse(text, LeastMemory>>20, 1<<20) {
		return fmt.Errorf(`%q is not a size from "512 MiB" to "1024 GiB"`, text)
	}
	return nil
}

// parse reports whether the text is a size within some bounds, which are in MiB.
func (s *size) parse(text []byte, least, most float64) bool {
	for unit, mib := range map[string]float64{"MiB": 1, "GiB": 1 << 10, "TiB": 1 << 20} {
		number, ok := strings.CutSuffix(string(text), unit)
		v, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if v *= mib; ok && err == nil && v >= least && v <= most {
			s.v = int64(v) << 20
			return true
		}
	}
	return false
}

// diskSize is the bound on a replica's disk. A nil one is none.
type diskSize size

func (s *diskSize) MarshalText() ([]byte, error) { return (*size)(s).MarshalText() }

func (s *diskSize) UnmarshalText(text []byte) (err error) {
	s.v, err = ParseDisk(string(text))
	return err
}

// ParseDisk reads the bound on a disk, in bytes.
func ParseDisk(text string) (int64, error) {
	var s size
	if !s.parse([]byte(text), 1, 1<<30) {
		return 0, fmt.Errorf(`%q is not a size in MiB, GiB or TiB, such as "500 GiB"`, text)
	}
	return s.v, nil
}

type rate struct{ v int64 }

var rateUnits = []struct {
	name string
	size int64
}{{"Gbit/s", 1e9}, {"Mbit/s", 1e6}, {"kbit/s", 1e3}, {"bit/s", 1}}

func (r rate) MarshalText() ([]byte, error) { return []byte(FormatRate(r.v)), nil }

func (r *rate) UnmarshalText(text []byte) (err error) {
	r.v, err = ParseRate(string(text))
	return err
}

// FormatRate writes bit/s exactly, as the network file does.
func FormatRate(bits int64) string {
	unit := rateUnits[0]
	for i := 1; bits%unit.size != 0; i++ {
		unit = rateUnits[i]
	}
	return fmt.Sprintf("%d %s", bits/unit.size, unit.name)
}

// ParseRate reads a rate with its unit, and gives bit/s.
func ParseRate(text string) (int64, error) {
	for _, unit := range rateUnits {
		number, ok := strings.CutSuffix(text, unit.name)
		v, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if v *= float64(unit.size); ok && err == nil && v >= 0 && v <= 1e13 {
			return int64(math.Round(v)), nil
		}
	}
	return 0, fmt.Errorf(`%q is not a rate such as "2 Mbit/s" (or bit/s, kbit/s, Gbit/s)`, text)
}
