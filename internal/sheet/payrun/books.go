package payrun

import (
	"context"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
)

// book is what a command has read of a reservation in one period.
//
// Its lines are a chain of keys that is made from the payment, and not from the run's name. A line is written by using
// its key up, and read by the fingerprint that this records. Only one writer can have a key, so whoever writes a line
// has seen all those before it. A line either frees the book or names rows. The first in a free book names one row, and gives the
// book to that row's run. Each command of that run then signs, with a line that names all its rows that make this payment.
type book struct {
	next   uint32 // the first line that has not been read
	holder holder
}

// holder is who has written in a book since it was last free.
type holder uint8

const (
	nobody      holder = iota
	thisCommand        // alone, so it knows every key that was sent
	theseRows          // other commands of this run too, for rows that this sheet has
	moreRows           // of this run, whose keys this sheet can't cancel
	anotherRun
)

// The memos of a line that frees a book, and of a row's key that was used up so that its books could be freed.
const freeMemo, cancelledMemo = "free", "cancelled"

// signature is the memo that names some rows, in whatever order.
func signature(rows ...*Row) string {
	var sum [8]byte
	for _, row := range rows {
		subtle.XORBytes(sum[:], sum[:], row.chain[:])
	}
	return hex.EncodeToString(sum[:])
}

// page is a book with its reservation and its keys.
type page struct {
	*reservation
	*book
	chain chainID
}

func (r *Run) page(v *reservation, index int) page {
	sum, period := v.sum.Bytes(), r.terms[v.owner.From.Home()].period+int64(index-current)
	return page{v, &v.books[index], xxh3.Hash128Seed(sum[:], uint64(period)).Bytes()}
}

func (r *Run) pages(batch []*reservation, indexes ...int) []page {
	pages := make([]page, len(batch)*len(indexes))
	eachOf(len(batch), func(i int) {
		for k, index := range indexes {
			pages[i*len(indexes)+k] = r.page(batch[i], index)
		}
	})
	return pages
}

// lines gives each page's next line, as a row.
func lines(pages []page, memo func(page) string) []*Row {
	rows := make([]*Row, len(pages))
	eachOf(len(pages), func(i int) {
		p := pages[i]
		rows[i] = &Row{Payment: unpayable(p.owner.From, memo(p)), chain: p.chain, attempt: p.next}
	})
	return rows
}

// read goes to the end of each book.
func (r *Run) read(ctx context.Context, pages []page) error {
	for len(pages) > 0 {
		owners := make([]*Row, len(pages))
		for i, p := range pages {
			owners[i] = p.owner
		}
		results, err := r.ask(ctx, owners, api.MaxLookUps, func(i int, key *api.LookUpKeysRequest_Key) { key.Key = pages[i].chain.key(pages[i].next) })
		if err != nil {
			return err
		}
		var longer []page
		for i, p := range pages {
			if isUsed(results[i]) {
				p.holder, p.next = p.after(results[i].Fingerprint), p.next+1
				longer = append(longer, p)
			}
		}
		pages = longer
	}
	return nil
}

// after gives the book's holder after a line that this command doesn't know that it wrote.
func (p page) after(fingerprint uint64) holder {
	names := func(rows ...*Row) bool { return marks(fingerprint, p.owner.From, signature(rows...)) }
	switch {
	case marks(fingerprint, p.owner.From, freeMemo):
		return nobody
	case p.holder == anotherRun || p.holder == moreRows:
		return p.holder
	case slices.ContainsFunc(p.rows, func(row *Row) bool { return names(row) }), names(p.rows...):
		return theseRows
	case p.holder == nobody:
		return anotherRun
	}
	return moreRows
}

// sign writes this command's signature in every book, unless it finds that another run has one of them.
func (r *Run) sign(ctx context.Context, pages []page) error {
	for len(pages) > 0 && !slices.ContainsFunc(pages, page.lost) {
		written := lines(pages, func(p page) string {
			if p.holder == nobody {
				return signature(p.owner)
			}
			return signature(p.rows...)
		})
		answers, err := r.useUp(ctx, written)
		if err != nil {
			return err
		}
		var unsigned, behind []page
		var tried []uint32
		for i, p := range pages {
			if answers[i].Outcome != api.OutcomeRefused || answers[i].Replayed {
				unsigned, behind, tried = append(unsigned, p), append(behind, p), append(tried, p.next)
				continue
			}
			if p.next++; p.holder == nobody {
				if p.holder = thisCommand; len(p.rows) > 1 {
					unsigned = append(unsigned, p)
				}
			}
		}
		if err := r.read(ctx, behind); err != nil {
			return err
		}
		for i, p := range behind {
			if p.next == tried[i] {
				return errors.New("a payment could not be reserved, since a look-up doesn't show who has used its key")
			}
		}
		pages = unsigned
	}
	return nil
}
