package lost

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet"
)

// GivenUpSheets writes the entries that another outpost's restore drops here, as sheets in the replica's folder.
// They have no keys, so their senders' retries would pay them again. Each row's status therefore stops the sheet until it is approved.
type GivenUpSheets struct {
	dir     string
	log     *slog.Logger
	writing sync.RWMutex // each sheet that is under way has a read lock
}

// errNoRows means that only the outpost's own bookkeeping was dropped. A sheet would raise an alarm with nothing to do.
var errNoRows = errors.New("no entry was a client's")

// A sheet takes at most one part in diskShare of the disk's free space.
const diskShare = 10

// NewGivenUpSheets writes into a replica's folder.
func NewGivenUpSheets(dir string, log *slog.Logger) *GivenUpSheets {
	return &GivenUpSheets{dir: dir, log: log}
}

// Begin returns at once, since the ledger waits for it.
func (s *GivenUpSheets) Begin(g restoring.GivenUp) {
	n := &network.Network{Outposts: make([]network.Outpost, len(g.Names))}
	for i, name := range g.Names {
		n.Outposts[i].Name = name
	}
	path := folder.GivenUpSheet(s.dir, n.FormatID(g.Closings.Name(g.Stream, g.Kept+1)))
	if !s.writing.TryRLock() { // the replica is stopping
		return
	}
	go func() {
		defer s.writing.RUnlock()
		if _, err := os.Stat(path); err == nil { // the log is being replayed
			return
		}
		if leftOut, err := s.save(path, n, &g); errors.Is(err, errNoRows) {
			return
		} else if err != nil {
			s.log.Error("the entries that a restore has given up could not be written", "file", path, "err", err)
		} else {
			s.log.Warn("a restore has given up entries that this outpost held", "file", path, "left_out", leftOut)
		}
	}()
}

// Finish waits for the sheets that are under way, and lets no more begin.
func (s *GivenUpSheets) Finish() { s.writing.Lock() }

func (s *GivenUpSheets) save(path string, n *network.Network, g *restoring.GivenUp) (leftOut int, _ error) {
	usage, err := vfs.Default.GetDiskUsage(s.dir)
	if err != nil {
		return 0, err
	}
	file, err := os.OpenFile(path+".part", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	out := bufio.NewWriter(file)
	leftOut, err = writeGivenUp(out, n, g, int64(usage.AvailBytes/diskShare))
	if err = errors.Join(err, out.Flush(), file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	return leftOut, errors.Join(os.Rename(file.Name(), path), disk.SyncDir(vfs.Default, s.dir))
}

// writeGivenUp writes about so many bytes at most. Its last row counts the entries that it left out, if there are any.
func writeGivenUp(out io.Writer, n *network.Network, g *restoring.GivenUp, room int64) (leftOut int, _ error) {
	_, failure := io.WriteString(out, "reference,from,to,amount,memo,release_at,uetr,end_to_end_id,remittance,status\n")
	finder := g.Details.Finder()
	defer finder.Close()
	var line []byte
	var continued entry.Number // the entry that belongs to the same atomic batch as the one before it
	unread, err := g.View.ScanBeyond(g.Stream, g.Kept, func(first entry.Number, entries []entry.Entry) bool {
		for i := 0; i < len(entries) && failure == nil; i++ {
			e, number := &entries[i], first+entry.Number(i)
			why := whyNotPlain(e, number == continued)
			if e.Extras.More() {
				continued = number + 1
			}
			if madeByOutpost(e) {
				continue
			}
			if room <= 0 {
				leftOut++
				continue
			}
			id, status := g.Closings.Name(g.Stream, number), givenUpStatus(e, why, g.Remade)
			details, state, err := finder.Of(id, e)
			if e.Extras.Detailed() && (err != nil || state != entry.DetailsPresent) { // the row matters more than they do
				status += " (it had details that this outpost lacks)"
			}
			line = appendGivenUp(line[:0], n, id, e, details, status)
			room -= int64(len(line))
			_, failure = out.Write(line)
		}
		return failure == nil
	})
	if leftOut += unread; leftOut > 0 && failure == nil {
		_, failure = fmt.Fprintf(out, ",,,,,,,,,up to %d more entries could not be decoded or had no room\n", leftOut)
	}
	if err = errors.Join(err, failure); err == nil && line == nil && leftOut == 0 {
		return 0, errNoRows
	}
	return leftOut, err
}

func givenUpStatus(e *entry.Entry, whyNotPlain string, remade bool) string {
	advice := "ask its sender"
	if whyNotPlain != "" {
		advice = "delete this row: " + whyNotPlain
	}
	if remade {
		advice += " (it may have been kept under a new id)"
	}
	return fmt.Sprintf("%s of %s: %s", e.Kind, words.Time(e.AcceptedAt.UTC()), advice)
}

func appendGivenUp(line []byte, n *network.Network, id entry.ID, e *entry.Entry, d entry.Details, status string) []byte {
	line = fmt.Appendf(line, "%s%s,%s,%s,%s,", sheet.LostPrefix, n.FormatID(id), n.AppendAccount(nil, e.From), n.AppendAccount(nil, e.To), words.Amount(e.Amount))
	release := ""
	if at := e.ReleaseAt(); at != 0 {
		release = words.Time(at.UTC())
	}
	return fmt.Appendf(line, "%s,%s,%s,%s,%s,%s\n", sheet.MemoCell(e.Memo), release, d.UETR, sheet.MemoCell(d.EndToEndID), sheet.MemoCell(d.Remittance), status)
}
