package oversight

import (
	"iter"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/pagelog"
)

// Event is a kind of record. The values are stored.
type Event uint8

// The events.
const (
	Done Event = iota + 1
	Refused
	Asked
	Approved
	Declined
	// Restored marks where a restore's copy ended. Later records of the life before it are lost.
	Restored
	// Remade and Dropped say what a restore did with the newest entries of a last disk, from format 8 on.
	Remade
	Dropped
)

func (e Event) String() string {
	return [...]string{"", "done", "refused", "asked", "approved", "declined", "restored", "remade", "dropped"}[e]
}

// Party is a token, and whose it is.
type Party struct {
	Token  tokens.ID
	Person string `json:",omitempty"`
	Label  string `json:",omitempty"`
}

// Record is one line of the trail.
type Record struct {
	Number uint64
	At     entry.Time
	Event  Event
	Token  tokens.ID
	Label  string
	// Act has only the fields that say who called, and with what. The request of an Asked is whole.
	Act
	Effect
	// Approval is the request that the record concerns, or 0.
	Approval RequestID
	Approver Party
}

func (r *Record) append(dst []byte) []byte {
	dst = r.appendShown(wire.Bytes(wire.Uint(wire.Uint(wire.Int(dst, r.At), r.Event), r.Token), r.Label))
	dst = wire.Uint(wire.Uint(wire.Uint(wire.Bytes(dst, r.Subject), r.First), r.Last-r.First), r.Life)
	dst = wire.Uint(wire.Uint(wire.Uint(dst, r.Rows), r.Refusals), r.Approval)
	return append(wire.Bytes(wire.Bytes(wire.Uint(dst, r.Approver.Token), r.Approver.Person), r.Approver.Label), r.Row...)
}

func (r *Record) read(in *wire.Reader) {
	r.At, r.Event, r.Token, r.Label = entry.Time(in.Int()), Event(in.Below(uint64(Dropped)+1)), tokens.ID(in.Uint()), string(in.Bytes())
	r.readShown(in)
	r.Subject, r.First = string(in.Bytes()), entry.Number(in.Uint())
	r.Last, r.Life = r.First+entry.Number(in.Uint()), entry.Incarnation(in.Uint())
	r.Rows, r.Refusals, r.Approval = int(in.Below(1<<31)), int(in.Below(1<<31)), RequestID(in.Uint())
	r.Approver = Party{tokens.ID(in.Uint()), string(in.Bytes()), string(in.Bytes())}
	r.Row = in.Fixed(len(in.Rest))
}

// Trail is the records up to some moment. It can be read beside later commands.
type Trail struct{ records pagelog.Records }

// Count is the number of the last record.
func (t *Trail) Count() uint64 { return t.records.Count() }

// From lists the records from a number on that are not before a time. A record's Request and Row are valid until the next is read.
func (t *Trail) From(number uint64, since entry.Time) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		for stored, err := range t.records.From(number, int64(since)) {
			r, in := Record{Number: stored.Number}, wire.Reader{Rest: stored.Data}
			if r.read(&in); err == nil && in.Close() != nil {
				err = disk.Corruptf("record %d of the audit trail can't be read", r.Number)
			}
			if (err != nil || r.At >= since) && !yield(&r, err) || err != nil {
				return
			}
		}
	}
}

// Sync makes the records durable, and lists their files.
func (t *Trail) Sync() ([]disk.File, error) { return t.records.Sync() }
