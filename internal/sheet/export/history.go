package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// chunkRows is how many rows one goroutine formats at a time.
const chunkRows = 4096

var (
	errDamaged  = errors.New("the outpost sent a page of history that can't be read")
	errRestored = errors.New("an outpost has been restored, so later rows need a column for their ids")
)

// Source is the part of a client that History needs.
type Source interface {
	GetHistory(context.Context, *api.HistoryRequest) (*api.HistoryPage, error)
}

// History writes consecutive packed pages of the final history, using several cores.
type History struct {
	Encoder Encoder
	Source  Source
	To      io.Writer

	// last is the number of each stream's latest entry, or 0 before its first.
	last     [entry.MaxOutposts]entry.Number
	closings closing.Closings
	buffers  [][]byte
}

// Write writes the page that follows the last one.
func (h *History) Write(ctx context.Context, page *api.HistoryPage) error {
	if int(page.Count) > len(page.Packed)/entry.CanonicalHeader || uint64(page.Count) > page.LastPosition {
		return errDamaged
	}
	if err := h.follow(page.Incarnations); err != nil {
		return err
	}
	chunks := (int(page.Count) + chunkRows - 1) / chunkRows
	for len(h.buffers) < chunks {
		h.buffers = append(h.buffers, nil)
	}
	var formatting sync.WaitGroup
	defer formatting.Wait()
	rest, position := page.Packed, entry.Position(page.LastPosition-uint64(page.Count))
	for i := range chunks {
		rows := min(chunkRows, int(page.Count)-i*chunkRows)
		size, before, err := h.count(ctx, rest, rows, position)
		if err != nil {
			return err
		}
		packed, after, encoder := rest[:size], position, h.Encoder
		formatting.Go(func() { h.buffers[i] = appendPacked(h.buffers[i][:0], encoder, h.closings, packed, before, after) })
		rest, position = rest[size:], position+entry.Position(rows)
	}
	formatting.Wait()
	for _, text := range h.buffers[:chunks] {
		if _, err := h.To.Write(text); err != nil {
			return err
		}
	}
	return nil
}

// follow takes in a page's list of restores.
func (h *History) follow(incarnations []string) error {
	if len(incarnations) == len(h.closings) {
		return nil
	}
	if h.Encoder.Format <= ScreenCSV && !h.Encoder.IDColumn {
		return errRestored
	}
	firsts, err := h.Encoder.Network.ParseIDs(incarnations)
	if err != nil && h.Encoder.grow() == nil {
		firsts, err = h.Encoder.Network.ParseIDs(incarnations)
	}
	h.closings = closing.FromFirstIDs(firsts)
	clear(h.last[:]) // the outpost that was restored may have shown entries that are gone
	return err
}

// count checks and numbers the rows that follow a position. It gives their
// size, and the number that each of their streams had reached before them.
func (h *History) count(ctx context.Context, packed []byte, rows int, after entry.Position) (size int, before [entry.MaxOutposts]entry.Number, err error) {
	before = h.last
	for i := range rows {
		record := packed[size:]
		if len(record) < entry.CanonicalHeader || len(record) < recordSize(record) {
			return 0, before, errDamaged
		}
		if err := h.knowOutposts((*entry.Header)(record)); err != nil {
			return 0, before, err
		}
		if _, _, ok := entry.Parts(record[:recordSize(record)]); !ok {
			return 0, before, errDamaged
		}
		stream := record[32]
		if h.last[stream] == 0 {
			if before[stream], err = h.numberBefore(ctx, after+entry.Position(i+1)); err != nil {
				return 0, before, err
			}
			h.last[stream] = before[stream]
		}
		h.last[stream]++
		size += recordSize(record)
	}
	return size, before, nil
}

// knowOutposts makes sure that the encoder has a name for each outpost of an entry.
func (h *History) knowOutposts(e *entry.Header) error {
	highest := int(max(e.Stream(), e.From().Home(), e.To().Home()))
	if highest < len(h.Encoder.Network.Outposts) {
		return nil
	}
	if err := h.Encoder.grow(); err != nil || highest < len(h.Encoder.Network.Outposts) {
		return err
	}
	return errDamaged
}

// numberBefore asks where a stream stands, since packed entries carry no numbers.
func (h *History) numberBefore(ctx context.Context, position entry.Position) (entry.Number, error) {
	page, err := h.Source.GetHistory(ctx, &api.HistoryRequest{Since: api.AtPosition(uint64(position)), Limit: 1})
	if err != nil {
		return 0, err
	}
	if len(page.Entries) == 0 {
		return 0, fmt.Errorf("the outpost no longer shows position %d", position)
	}
	return entry.Number(page.Entries[0].Number - 1), nil
}

func recordSize(record []byte) int {
	return (*entry.Header)(record).Size()
}

// appendPacked formats records that count has checked.
func appendPacked(dst []byte, e Encoder, closings closing.Closings, packed []byte, last [entry.MaxOutposts]entry.Number, after entry.Position) []byte {
	row := Row{Position: after}
	for b := packed; len(b) > 0; b = b[recordSize(b):] {
		h := (*entry.Header)(b)
		extras, memo, _ := entry.Parts(b[:h.Size()])
		row.Entry = entry.Entry{
			Stamp: h.Stamp(), AcceptedAt: h.AcceptedAt(), Amount: h.Amount(), From: h.From(), To: h.To(), Kind: h.Kind(), Memo: string(memo), Extras: extras,
		}
		stream := h.Stream()
		last[stream]++
		row.Position, row.ID = row.Position+1, closings.Name(stream, last[stream])
		dst = e.Append(dst, &row)
	}
	return dst
}
