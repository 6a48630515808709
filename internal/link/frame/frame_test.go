package frame

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/group"
)

var (
	key        = Key{Network: "test", Link: network.LinkID{From: 1, To: 2}, Secrets: Only([32]byte{3})}
	shard      = Shard{Lane: Backlog, Stripe: 5, Index: 6, Data: 7, Parity: 8, Bytes: []byte("payments")}
	groupShard = Shard{Lane: Group, Index: 6, Group: group.Name{Cell: group.Cell{Track: group.Track{Stream: 1}, Middle: 4}, Shards: 7, Hash: 9}, Bytes: []byte("payments")}
	prior      = erasure.Loss{Rate: 0.02}
)

func newPair() (*Sealer, *Opener) {
	return NewSealer(key, rand.NewPCG(1, 1)), NewOpener(key, prior, 3*time.Second, 512)
}

func open(o *Opener, datagram []byte, now time.Duration) (Shard, error) {
	if _, err := Sender(datagram); err != nil {
		return Shard{}, err
	}
	return o.Open(datagram, now)
}

func TestVersion1StillOpens(t *testing.T) {
	s, o := newPair()
	stored, _ := hex.DecodeString("0101b84fb46b9fe34aff00000000c1c123319a592c99429d972d0feac8072454244d2f4545e4e42076a322992fa854")
	if sealed := s.Seal(shard); !bytes.Equal(sealed, stored) {
		t.Errorf("sealed as %x", sealed)
	}
	got, err := open(o, stored, 0)
	if err != nil || got.Stripe != 5 || got.Index != 6 || got.Data != 7 || got.Parity != 8 || string(got.Bytes) != "payments" {
		t.Fatalf("opened as %+v, %v", got, err)
	}
	stored[0]++
	if _, err := open(o, stored, 0); !errors.Is(err, disk.ErrVersion) {
		t.Fatalf("version 2 gave %v", err)
	}
}

func TestEveryBitIsAuthenticated(t *testing.T) {
	s, o := newPair()
	for _, d := range [][]byte{s.Seal(shard), s.Seal(groupShard)} {
		for bit := range 8 * len(d) {
			if _, err := open(o, emulator.Arrival{Bit: bit}.Copy(d), 0); err == nil {
				t.Fatalf("bit %d can be flipped", bit)
			}
		}
		if _, err := open(o, d, 0); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAShortDatagramOpensOnceItsSessionIsKnown(t *testing.T) {
	s, o := newPair()
	twin := NewSealer(key, fixedSession(0x1b8)) // its session ends in the same byte
	first, short := s.Seal(shard), s.Seal(groupShard)
	if hex.EncodeToString(short) != "0301b80100000081f5eb07d13660dcd8490355d18c6df84c4a01d0480e958034e6254efbef58f7d30f241626" {
		t.Errorf("sealed as %x", short)
	}
	if _, err := open(o, short, 0); !errors.Is(err, ErrStranger) {
		t.Fatalf("before its session, it gave %v", err)
	}
	for _, d := range [][]byte{first, twin.Seal(shard)} {
		if _, err := open(o, d, 0); err != nil {
			t.Fatal(err)
		}
	}
	for _, d := range [][]byte{short, twin.Seal(groupShard)} {
		got, err := open(o, d, 0)
		if err != nil || got.Lane != Group || got.Group != groupShard.Group || got.Index != 6 || string(got.Bytes) != "payments" {
			t.Fatalf("opened as %+v, %v", got, err)
		}
		if _, err := open(o, d, 0); !errors.Is(err, ErrRepeated) {
			t.Fatalf("a repeat gave %v", err)
		}
	}
}

type fixedSession uint64

func (f fixedSession) Uint64() uint64 { return uint64(f) }

func TestIntroductionsAreFrequentOnlyWhileASessionIsNew(t *testing.T) {
	s, _ := newPair()
	var before []int // the shards of groups that had one
	for i := range 100_000 {
		if first, due := s.Introduction(); due {
			s.Seal(first)
			before = append(before, i)
		}
		s.Seal(groupShard)
	}
	if n := len(before); before[0] != 0 || before[3] > 8 || before[n-1]-before[n-2] != maxShortRun || n > 410 {
		t.Errorf("%d introductions, starting before %v", n, before[:10])
	}
}

func TestAKeySealsAtMost2To28Datagrams(t *testing.T) {
	s, o := newPair()
	first := s.Seal(shard)
	s.counter = 1<<28 - 1
	sessions := map[uint64]bool{}
	for _, d := range [][]byte{first, s.Seal(shard), s.Seal(shard)} {
		got, err := open(o, d, 0)
		if err != nil {
			t.Fatal(err)
		}
		sessions[got.Session] = true
		if _, err := open(o, d, 0); !errors.Is(err, ErrRepeated) {
			t.Fatalf("a repeat gave %v", err)
		}
	}
	if _, err := open(o, first, 0); len(sessions) != 2 || !errors.Is(err, ErrRepeated) {
		t.Fatalf("%d sessions, and an old datagram gave %v", len(sessions), err)
	}
}

func TestRenewEndsASessionOnlyNearItsLimit(t *testing.T) {
	s, _ := newPair()
	s.Seal(shard)
	first := s.session
	for _, counter := range []uint32{renewFrom - 1, renewFrom} {
		s.counter = counter
		s.Renew()
		if s.Seal(shard); (s.session != first) != (counter == renewFrom) {
			t.Errorf("at %d, the session went from %x to %x", counter, first, s.session)
		}
	}
}

func TestLossIsMeasuredThroughReorderingAndOutages(t *testing.T) {
	for _, want := range []erasure.Loss{{Rate: 0.02, Burst: 1}, {Rate: 0.3, Burst: 1.4}, {Rate: 0.1, Burst: 20}} {
		model := emulator.NewModel(network.Link{Jitter: time.Second, Rate: 2e6, Loss: want.Rate, Burst: want.Burst}, 60, 1)
		s, o := newPair()
		type arrival struct {
			at       time.Duration
			datagram []byte
		}
		var arrivals []arrival
		for i := range 100_000 {
			model.Weather.Dark = i/5000 == 10
			d := s.Seal(shard)
			for _, a := range model.Send(nil, time.Duration(i)*6*time.Millisecond, len(d)) {
				arrivals = append(arrivals, arrival{a.At, d})
			}
		}
		slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
		for _, a := range arrivals {
			if _, err := open(o, a.datagram, a.at); err != nil {
				t.Fatal(err)
			}
		}
		if got := o.Loss(); math.Abs(got.Rate/want.Rate-1) > 0.2 || math.Abs(got.Burst/want.Burst-1) > 0.3 {
			t.Errorf("measured %+v, want %+v", got, want)
		}
	}
}

func FuzzOpen(f *testing.F) {
	s, _ := newPair()
	f.Add(s.Seal(shard))
	f.Add(s.Seal(groupShard))
	known := s.Seal(shard)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, o := newPair()
		if _, err := open(o, known, 0); err != nil {
			t.Fatal(err)
		}
		if got, err := open(o, data, 0); err == nil && string(got.Bytes) != "payments" {
			t.Fatalf("forged %+v", got)
		}
		if len(data) > groupBytes {
			if got, err := readGroupShard(0, data); err == nil && !got.Group.Has(got.Index) {
				t.Fatalf("accepted %+v", got)
			}
		}
		if len(data) > headerBytes { // as if it had come from a holder of the key
			if got, err := readShard(0, data); err == nil && (got.Index >= got.Data+got.Parity || got.Data > erasure.MaxShards) {
				t.Fatalf("accepted %+v", got)
			}
		}
	})
}

func TestALongRunOfLossesCountsOnlyIfSuchRunsAreCommon(t *testing.T) {
	for every, counted := range map[int]bool{50_000: false, 5000: true} {
		m := newMeter(prior, 512)
		for i := range 101_000 {
			m.count(i%50 != 25 && i%every >= 400)
		}
		if got := m.estimate(); (got.Burst > 2 || got.Rate > 0.022) != counted {
			t.Errorf("with 400 lost in every %d, it measured %+v", every, got)
		}
	}
}
