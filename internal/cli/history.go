package cli

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/sheet/export"
)

type historyCommand struct {
	At string `placeholder:"OUTPOST" help:"The outpost to ask. With a token, it is the token's."`
	periodFlags
	Limit  *uint64 `placeholder:"N" help:"Stop after this many entries."`
	Follow bool    `help:"Go on printing entries as they become final, through failovers."`
	Format string  `enum:",csv,jsonl" default:"" placeholder:"csv|jsonl" help:"csv (the default) is safe to open in a spreadsheet. jsonl is lossless."`
	timeoutFlag
}

func (*historyCommand) Help() string {
	return `Prints the final history, oldest first, with the fields position, stamp, outpost, number, kind, from, to, amount_minor, memo, accepted_at, id and date_in_doubt. CSV leaves out the id until an outpost has been restored, since it is just outpost-number. Its periods go by stamps, as its order does. It needs an auditor's or operator's token.

Examples:

	meridian history --at mars --since 60001 --limit 20
	meridian history --at luna --since 2027-03-01 --until 2027-04-01 > march.csv
	meridian history --at earth-1 --format jsonl --follow`
}

type historySummary struct {
	At            string `json:"at"`
	LastPosition  uint64 `json:"last_position"`
	FinalPosition uint64 `json:"final_position"`
	coverageReport
}

// noteDoubts takes in the first page's spans of doubt. Later pages start at a position.
func (s *historySummary) noteDoubts(env *Env, page *api.HistoryPage) {
	s.DatesInDoubt = doubtSpans(page.DatesInDoubt)
	fmt.Fprint(env.Stderr, s.caveat(s.At))
}

func (c *historyCommand) Run(ctx context.Context, env *Env) error {
	if err := c.check(); err != nil {
		return err
	}
	if c.Limit != nil && *c.Limit == 0 {
		return usagef("--limit must be at least 1; leave it out for the whole history")
	}
	n, err := env.Network(ctx)
	if err != nil {
		return err
	}
	outpost, at, err := env.ask(ctx, c.At, "")
	if err != nil {
		return err
	}
	home, err := n.Outpost(at)
	if err != nil {
		return err
	}
	out, summary := env.newListing(export.Encoder{Network: n, Grown: grownAt(ctx, outpost, n, c.Follow)}, c.Format, c.Follow), &historySummary{At: at}
	remote := env.Remote() || n.Outposts[home].Remote() // --api on loopback may be a tunnel
	if err = c.export(ctx, env, outpost, remote, out, summary); c.Follow {
		err = feedEnd(ctx, err)
	}
	switch {
	case c.Follow && errors.Is(ctx.Err(), context.Canceled):
		err = nil // Ctrl-C is how a feed ends
	case client.Reason(err) == api.ReasonHistoryChanged:
		err = fmt.Errorf("the export no longer holds, so make it again: %w", err)
	case err != nil && summary.LastPosition > 0:
		err = fmt.Errorf("the export is incomplete; get the rest with --since %d, or all of it again if %s has been restored from a backup meanwhile: %w", summary.LastPosition+1, at, err)
	}
	return out.end(summary, err)
}

func (c *historyCommand) export(ctx context.Context, env *Env, outpost *client.Client, compressed bool, out *listing, summary *historySummary) error {
	request := &api.HistoryRequest{Since: c.Since.bound, Until: c.Until.bound, Packed: true, Zstd: compressed}
	left := ^uint64(0)
	if c.Limit != nil {
		left, request.Limit = *c.Limit, uint32(min(*c.Limit, api.MaxPackedPage))
	}
	pages, bar := outpost.History, env.exportProgress()
	if c.Follow {
		pages, bar = outpost.FollowHistory, &progress{}
	}
	defer bar.clear()
	history := &export.History{Encoder: out.encoder, Source: patientSource{outpost, c.Follow}, To: out}
	var written uint64
	complete := false
	for page, err := range pages(ctx, request) {
		if err == nil && compressed {
			page.Packed, err = client.Decompress(page)
		}
		if err != nil {
			return err
		}
		if written == 0 {
			summary.noteDoubts(env, page)
		}
		if complete = page.Complete; !out.begun {
			out.encoder.IDColumn = len(page.Incarnations) > 0
			history.Encoder = out.encoder
		}
		if extra := uint64(page.Count) - min(left, uint64(page.Count)); extra > 0 {
			page.Count, page.LastPosition = page.Count-uint32(extra), page.LastPosition-extra
		}
		if err := history.Write(ctx, page); err != nil {
			return err
		}
		summary.LastPosition, summary.FinalPosition = page.LastPosition, page.FinalPosition
		if left, written = left-uint64(page.Count), written+uint64(page.Count); left == 0 {
			return nil
		}
		end := page.FinalPosition
		if until := c.Until.bound.GetPosition(); until > 0 {
			end = min(end, until)
		}
		bar.show("Exporting", int64(written), int64(written+min(left, end-page.LastPosition)))
	}
	if complete || c.Follow || written > 0 && c.Until.bound == nil {
		return nil
	}
	// The feed omits empty pages, but the last empty page is the one that says how far the history reaches.
	if written > 0 {
		request.Since = api.AtPosition(summary.LastPosition + 1)
	}
	request.Limit = 1
	page, err := outpost.GetHistory(ctx, request)
	if err != nil {
		return err
	}
	if written == 0 {
		summary.noteDoubts(env, page)
	}
	summary.LastPosition, summary.FinalPosition = page.LastPosition-uint64(page.Count), page.FinalPosition
	if bar.clear(); c.Until.bound != nil && (page.Count > 0 || !page.Complete) {
		fmt.Fprintf(env.Stderr, "The period was not yet final at %s, so more entries may fall in it. --follow waits for its end.\n", summary.At)
	}
	return nil
}

// patientSource retries a feed's look-ups through an outage, as the feed does for its pages.
type patientSource struct {
	outpost *client.Client
	patient bool
}

func (s patientSource) GetHistory(ctx context.Context, request *api.HistoryRequest) (*api.HistoryPage, error) {
	for {
		page, err := s.outpost.GetHistory(ctx, request)
		if !s.patient || !client.Unsettled(err) || ctx.Err() != nil {
			return page, err
		}
	}
}
