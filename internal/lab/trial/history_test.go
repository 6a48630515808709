//go:build long

package trial

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash"
	"iter"
	"sort"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
)

// record is an entry of the final history, read as docs/formats describes it.
type record struct {
	fields
	stamp            int64
	stream           entry.Outpost
	number, position uint64
	extra            string // in hexadecimal
}

// pages yields the packed history up to a position, or all that is final if that is 0.
func (tr *trial) pages(c *client.Client, until uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		request := &api.HistoryRequest{Packed: true, Since: api.AtPosition(1)}
		if until > 0 {
			request.Until = api.AtPosition(until)
		}
		for {
			page, err := c.GetHistory(tr.ctx, request)
			if client.Unsettled(err) && sleep(tr.ctx, 50*time.Millisecond) {
				continue
			}
			if !yield(page.GetPacked(), err) || page.GetCount() == 0 || page.Complete {
				return
			}
			request.Since = api.AtPosition(page.LastPosition + 1)
		}
	}
}

const recordHeader = 36

// packedRecord is a record with the bytes that it was read from.
type packedRecord struct {
	record
	bytes []byte
}

func (tr *trial) history(c *client.Client, until uint64) iter.Seq2[packedRecord, error] {
	return func(yield func(packedRecord, error) bool) {
		le, position, counts := binary.LittleEndian, uint64(0), make([]uint64, len(tr.sites))
		for b, err := range tr.pages(c, until) {
			for len(b) > 0 {
				if len(b) < recordHeader || len(b) < recordHeader+int(le.Uint16(b[34:])) || int(b[32]) >= len(counts) {
					err = errors.New("a page of the history is malformed")
					break
				}
				size, stream := recordHeader+int(le.Uint16(b[34:])), entry.Outpost(b[32])
				position++
				counts[stream]++
				kind, memo := b[33], recordHeader
				if kind >= 128 { // a trial sets only the flags that have no field, so their byte is all there is
					kind, memo = kind-128, memo+1
					if memo > size || b[recordHeader] == 0 || b[recordHeader] > 3 {
						err = errors.New("a record of the history has extra fields that nothing asked for")
						break
					}
				}
				f := fields{entry.Kind(kind), entry.Account(le.Uint32(b[24:])), entry.Account(le.Uint32(b[28:])), int64(le.Uint64(b[16:])), string(b[memo:size])}
				if !yield(packedRecord{record{f, int64(le.Uint64(b)), stream, counts[stream], position, hex.EncodeToString(b[recordHeader:memo])}, b[:size]}, nil) {
					return
				}
				b = b[size:]
			}
			if err != nil {
				yield(packedRecord{}, err)
				return
			}
		}
	}
}

// replay is the state that the final history gives, up to position.
type replay struct {
	*trial
	position uint64
	last     record
	hash     hash.Hash
	balances map[entry.Account]int64
	frozen   map[entry.Account]bool
	flows    [entry.MaxOutposts][entry.MaxOutposts]int64
	books    map[entry.Account]*book
}

func newReplay(tr *trial) *replay {
	r := &replay{trial: tr, hash: sha256.New(), balances: map[entry.Account]int64{}, frozen: map[entry.Account]bool{}, books: map[entry.Account]*book{}}
	for _, s := range tr.sites {
		for _, account := range s.watched {
			r.books[account] = &book{own: []standing{{}}}
		}
	}
	return r
}

func (r *replay) apply(e record, bytes []byte) {
	s := r.sites[e.stream]
	if e.stamp < r.last.stamp || e.stamp == r.last.stamp && e.stream <= r.last.stream {
		r.require(false, oneHistory, "%+v follows %+v", e, r.last)
	}
	if i := e.number - s.first; e.number >= s.first && (i >= uint64(len(s.claims)) || s.claims[i].fields == 0) {
		r.require(false, once, "no answer explains %+v", e)
	} else if e.number >= s.first && s.claims[i].fields != e.sum() {
		r.require(false, saved, "%+v is not what was acknowledged under its id", e)
	}
	if why := r.move(e); why != "" {
		r.require(false, funded, "%+v %s", e, why)
	}
	for _, account := range []entry.Account{e.from, e.to} {
		if b := r.books[account]; b != nil && (len(b.postings) == 0 || b.postings[len(b.postings)-1].position != e.position) {
			b.add(account, e, r.frozen[account])
		}
	}
	r.position, r.last = e.position, e
	r.hash.Write(bytes)
}

// move gives an entry its effect, and says what was wrong with it.
func (r *replay) move(e record) (wrong string) {
	if !e.from.None() {
		r.balances[e.from] -= e.amount
		switch {
		case e.from.Home() != e.stream:
			wrong = "was not authorized at home"
		case e.kind == entry.Freeze || e.kind == entry.Unfreeze:
			r.frozen[e.from] = e.kind == entry.Freeze
		case e.kind == entry.Rename && e.amount == 0:
		case r.frozen[e.from]:
			wrong = "debits a frozen account"
		case r.balances[e.from] < 0 || e.amount <= 0:
			wrong = "overdraws an account"
		}
	}
	if !e.to.None() {
		balance, open := r.balances[e.to]
		if r.balances[e.to] = balance + e.amount; open == (e.kind == entry.Open) {
			wrong = "opens an account twice, or pays one that isn't open"
		}
	}
	if e.kind == entry.Payment {
		r.flows[e.from.Home()][e.to.Home()] += e.amount
	}
	return wrong
}

// shows reports whether a row of the API is this record.
func (r *replay) shows(row *api.Entry, e record) bool {
	names := func(text string, a entry.Account) bool { return a.None() && text == "" || text == r.account(a) }
	return row.Outpost == r.sites[e.stream].name && row.Number == e.number && row.Stamp.AsTime().UnixNano() == e.stamp &&
		row.Kind == e.kind.String() && row.AmountMinor == e.amount && row.Memo == e.memo && row.Extra == e.extra && names(row.From, e.from) && names(row.To, e.to)
}

func (r *replay) find(among []posting, row *api.Entry) (int, bool) {
	stamp := row.Stamp.AsTime().UnixNano()
	for i := sort.Search(len(among), func(i int) bool { return among[i].stamp >= stamp }); i < len(among) && among[i].stamp == stamp; i++ {
		if r.shows(row, among[i].record) {
			return i, true
		}
	}
	return 0, false
}

// book is all that happened to a watched account. What its home knew at any
// moment is a prefix of its own stream and a prefix of the final history.
type book struct {
	postings []posting
	own      []standing
}

// posting is an entry that names the account, with the account's sums in the final history after it.
type posting struct {
	record
	in, out, remote int64
}

// standing is the account's sums in its home's stream, after an entry of that stream.
type standing struct {
	number  uint64
	in, out int64
	frozen  bool
}

func (b *book) add(account entry.Account, e record, frozen bool) {
	var in, out int64
	if e.to == account {
		in = e.amount
	}
	if e.from == account {
		out = e.amount
	}
	before := b.finalAt(e.position)
	m := posting{e, before.in + in, before.out + out, before.remote}
	if last := b.own[len(b.own)-1]; e.stream == account.Home() {
		b.own = append(b.own, standing{e.number, last.in + in, last.out + out, frozen})
	} else {
		m.remote += in
	}
	b.postings = append(b.postings, m)
}

func (b *book) finalAt(position uint64) posting {
	if i := sort.Search(len(b.postings), func(i int) bool { return b.postings[i].position > position }); i > 0 {
		return b.postings[i-1]
	}
	return posting{}
}

func (b *book) ownAt(number uint64) int {
	return sort.Search(len(b.own), func(i int) bool { return b.own[i].number > number }) - 1
}

// available is the balance that may be spent under rule R6 of docs/architecture.md.
func (b *book) available(number, position uint64) int64 {
	own := b.own[b.ownAt(number)]
	return own.in - own.out + b.finalAt(position).remote
}

// ahead is what an advice adds to that (R15): the history's credits from other outposts that are
// beyond position, and stamped up to the advice's time. through is nil if the answer named no advice.
func (b *book) ahead(position uint64, through *timestamppb.Timestamp) int64 {
	if through == nil {
		return 0
	}
	stamp := through.AsTime().UnixNano()
	if i := sort.Search(len(b.postings), func(i int) bool { return b.postings[i].stamp > stamp }); i > 0 {
		return max(b.postings[i-1].remote-b.finalAt(position).remote, 0)
	}
	return 0
}

// during reports whether fits holds at some moment of a call: with all that was
// acknowledged before it began, and nothing that was first sent after it ended.
func (b *book) during(s *site, call span, fits func(standing) bool) bool {
	for _, at := range b.own[b.ownAt(call.number):] {
		if i := at.number - s.first; at.number > call.number && (i >= uint64(len(s.claims)) || s.claims[i].sent > call.ended) {
			break
		}
		if fits(at) {
			return true
		}
	}
	return false
}
