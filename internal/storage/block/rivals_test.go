package block

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/base/entry"
)

// tally is what a design spent on the second halves of some streams.
type tally struct {
	bytes, orPlain, entries, trained float64
	encoding, decoding, training     time.Duration
	memory, stored                   int
}

// timed adds the processor time of f, which other work on the machine disturbs less than wall time.
func timed(total *time.Duration, f func()) {
	var before, after unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
	f()
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	*total += time.Duration(after.Nano() - before.Nano())
}

// design codes the blocks of one stream. It calls measure for each, in order.
type design func(blocks [][]entry.Entry, t *tally, measure func(k int, encode func() []byte, decode func([]entry.Entry, []byte)))

func version1(blocks [][]entry.Entry, t *tally, measure func(int, func() []byte, func([]entry.Entry, []byte))) {
	var model *Model
	for k, b := range blocks {
		if epoch := EpochOf(uint64(k)); epoch.ID > 0 && epoch.First == uint64(k) {
			timed(&t.training, func() {
				trainer := NewTrainer()
				for _, b := range blocks[epoch.TrainFrom:epoch.TrainTo] {
					trainer.Add(b)
					t.trained += Size
				}
				model = trainer.Model()
			})
			t.stored = max(t.stored, len(model.stored()))
		}
		if len(b) < Size {
			model = nil
		}
		measure(k, func() []byte { return Encode(nil, b, model) }, func(out []entry.Entry, data []byte) { must(Decode(out[:0], data, model)) })
	}
}

// trained codes each block by itself, from tables that were frozen after the block that trainTo names.
func trained(log int, trainTo func(k int) int) design {
	return func(blocks [][]entry.Entry, t *tally, measure func(int, func() []byte, func([]entry.Entry, []byte))) {
		trainer, learned := newPredictor(learner{}, log), -1
		var sender, receiver *predictor
		for k := len(blocks)/2 - min(len(blocks)/2, 1); k < len(blocks); k++ {
			if to := trainTo(k); to != learned {
				timed(&t.training, func() {
					for _, b := range blocks[max(learned, 0):to] {
						trainer.encode(b)
						t.trained += Size
					}
				})
				learned, sender, receiver = to, trainer.frozen(new(columnCoder)), trainer.frozen(new(columnCoder))
				all, used := sender.size()
				t.memory, t.stored = max(t.memory, all), max(t.stored, used)
			}
			measure(k, func() []byte { return sender.encode(blocks[k]) }, func(out []entry.Entry, data []byte) { receiver.decode(out, data) })
			if k%7 == 0 {
				sender.encode(blocks[0]) // the receiver must not need any block that it missed
			}
		}
	}
}

// adaptive carries what it learns from block to block, and starts afresh every so many blocks.
func adaptive(log int, coder symbolCoder, every int) design {
	return func(blocks [][]entry.Entry, t *tally, measure func(int, func() []byte, func([]entry.Entry, []byte))) {
		var sender, receiver *predictor
		for k, b := range blocks {
			if k%every == 0 {
				sender, receiver = newPredictor(coder.clone(), log), newPredictor(coder.clone(), log)
			}
			measure(k, func() []byte { return sender.encode(b) }, func(out []entry.Entry, data []byte) { receiver.decode(out, data) })
		}
		all, _ := sender.size()
		t.memory = max(t.memory, all)
	}
}

func todaysEpochs(k int) int { return int(EpochOf(uint64(k)).TrainTo) }

// shortEpochs has eight epochs to each doubling, and trains up to one epoch before.
func shortEpochs(k int) int {
	length := 1
	for length*16 <= k {
		length *= 2
	}
	return max(0, k-k%length-length)
}

var designs = []struct {
	name string
	design
}{
	{"v1", version1},
	{"alone", trained(10, func(int) int { return 0 })},
	{"trained", trained(17, todaysEpochs)},
	{"trained-short", trained(17, shortEpochs)},
	{"trained-small", trained(15, shortEpochs)},
	{"trained-big", trained(19, shortEpochs)},
	{"rows-alone", matched(0, todaysEpochs)},
	{"rows", matched(64, todaysEpochs)},
	{"rows-short", matched(64, shortEpochs)},
	{"adaptive-tans", adaptive(17, new(columnCoder), 1<<30)},
	{"adaptive", adaptive(17, new(rangeCoder), 1<<30)},
	{"adaptive-32", adaptive(17, new(rangeCoder), 32)},
}

// TestRivals prints a row for each of $SETS, $DESIGNS and $TICKS, and checks that every block decodes.
func TestRivals(t *testing.T) {
	runtime.LockOSThread()
	matches := func(variable, name string) bool { return regexp.MustCompile(os.Getenv(variable)).MatchString(name) }
	for _, set := range trafficSets(t) {
		streams := set.streams()
		for _, tick := range []time.Duration{time.Millisecond, 250 * time.Millisecond, 100 * time.Millisecond} {
			if !matches("TICKS", tick.String()) {
				continue
			}
			if tick == 100*time.Millisecond {
				streams = set.streams()
			}
			restamp(streams, tick)
			for _, d := range designs {
				if matches("DESIGNS", d.name) {
					s := runDesign(t, d.design, streams)
					fmt.Printf("%s %v %s bytes %.3f or_plain %.3f encode_M/s %.2f decode_M/s %.2f train_M/s %.2f memory_MB %.1f stored_MB %.1f\n",
						set.name, tick, d.name, s.bytes/s.entries, s.orPlain/s.entries, s.entries/s.encoding.Seconds()/1e6,
						s.entries/s.decoding.Seconds()/1e6, s.trained/s.training.Seconds()/1e6, float64(s.memory)/1e6, float64(s.stored)/1e6)
				}
			}
		}
	}
}

func runDesign(t *testing.T, d design, streams [][]entry.Entry) (s tally) {
	const pieceBytes = 25
	out := make([]entry.Entry, Size)
	for _, entries := range streams {
		blocks := slices.Collect(slices.Chunk(entries, Size))
		d(blocks, &s, func(k int, encode func() []byte, decode func([]entry.Entry, []byte)) {
			n := len(blocks[k])
			counted := max(0, min(n, k*Size+n-len(entries)/2))
			var data []byte
			var encoding, decoding time.Duration
			timed(&encoding, func() { data = encode() })
			timed(&decoding, func() { decode(out[:n], data) })
			if !slices.Equal(out[:n], blocks[k]) {
				t.Fatalf("block %d decodes to other entries", k)
			}
			if counted > 0 {
				share := float64(counted) / float64(n)
				s.bytes += share * float64(len(data)+pieceBytes)
				s.orPlain += share * float64(min(len(data), len(Encode(nil, blocks[k], nil)))+pieceBytes)
				s.entries, s.encoding, s.decoding = s.entries+float64(counted), s.encoding+encoding, s.decoding+decoding
			}
		})
	}
	return s
}
