package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/lab/trace"
	"meridian.example/meridian/internal/lab/workload"
	"meridian.example/meridian/internal/storage/block"
)

// codecPayments is enough that most of the payments measured have a fully trained model.
const codecPayments = 50_000_000

// codecStart is when the payments begin. It is fixed, so that a run can be repeated to the byte.
var codecStart = entry.TimeOf(time.Date(2060, 1, 1, 0, 0, 0, 0, time.UTC))

// CodecOfWorkload codes generated payments.
func CodecOfWorkload(ctx context.Context, o Options) (*Report, error) {
	o.setDefaults()
	n := o.freshNetwork()
	population := workload.NewPopulation(workload.Config{Seed: o.Seed, Accounts: o.Accounts, Outposts: len(n.Outposts), Habits: o.Habits})
	streams := newCodedStreams(n)
	var group errgroup.Group
	for _, s := range streams {
		group.Go(func() error {
			source := population.Source(workload.Reference, s.home, codecStart, o.Rate)
			left := int64(math.Ceil(float64(cmp.Or(o.Payments, codecPayments)) * population.Share(s.home)))
			for ; left > 0 && ctx.Err() == nil; left -= block.Size {
				s.waiting = source.Append(s.waiting, int(min(left, block.Size)))
				s.flush()
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report := codecReport(n, streams)
	report.Figures.add("seed", o.Seed)
	return report, nil
}

// CodecOfTrace codes the payments of the trace in dir. It leaves out retries, and rows that no
// ledger would accept whatever its balances.
func CodecOfTrace(ctx context.Context, o Options, dir string) (*Report, error) {
	n := o.freshNetwork()
	streams, stampers := newCodedStreams(n), make([]workload.Stamper, len(n.Outposts))
	keys := map[xxh3.Uint128]struct{}{}
	retries, invalid := 0, 0
	for row, err := range trace.Payments(dir, n) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		to, err := n.ParseAccount(row.To)
		if err != nil || to == row.From || row.Amount <= 0 || row.Amount > entry.MaxAmount || !entry.ValidText(row.Memo) {
			invalid++
			continue
		}
		key := xxh3.Hash128(append(binary.LittleEndian.AppendUint32(nil, uint32(row.From)), row.Key...))
		if _, seen := keys[key]; seen {
			retries++
			continue
		}
		keys[key] = struct{}{}
		home, payment := row.From.Home(), workload.Payment{From: row.From, To: to, Amount: row.Amount, Memo: row.Memo}
		streams[home].add(stampers[home].Entry(payment, codecStart.Add(row.At)))
	}
	if len(keys) == 0 {
		return nil, errors.New("the trace has no valid payments to code")
	}
	for _, s := range streams {
		s.flush()
	}
	report := codecReport(n, streams)
	report.Figures.add("retries", retries)
	report.Figures.add("invalid_rows", invalid)
	return report, nil
}

func newCodedStreams(n *network.Network) []*codedStream {
	streams := make([]*codedStream, len(n.Outposts))
	for home := range streams {
		streams[home] = newCodedStream(entry.Outpost(home))
	}
	return streams
}

func codecReport(n *network.Network, streams []*codedStream) *Report {
	report := &Report{Findings: []check.Finding{}}
	var (
		payments, measured      int
		allBytes, measuredBytes float64
		encoding, decoding      time.Duration
		byStream                Figures
	)
	for _, s := range streams {
		half := s.count / 2
		bytes := s.bytesAfter(half)
		byStream.add(n.Name(s.home), bytes/float64(s.count-half))
		payments, measured = payments+s.count, measured+s.count-half
		allBytes, measuredBytes = allBytes+s.bytesAfter(0), measuredBytes+bytes
		encoding, decoding = encoding+s.encoding, decoding+s.decoding
		if s.mismatch != nil {
			report.Findings = append(report.Findings, check.Finding{Rule: check.RuleFormat, Detail: fmt.Sprintf("%s: %v", n.Name(s.home), s.mismatch)})
		}
	}
	report.Figures.add("scenario", "codec")
	report.Figures.add("payments", payments)
	report.Figures.add("bytes_per_payment", measuredBytes/float64(measured))
	report.Figures.add("bytes_per_payment_by_stream", byStream)
	report.Figures.add("bytes_per_payment_from_start", allBytes/float64(payments))
	report.Figures.add("encoded_per_s", math.Round(float64(payments)/encoding.Seconds()))
	report.Figures.add("decoded_per_s", math.Round(float64(payments)/decoding.Seconds()))
	return report
}
