package link

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/storage/block"
)

// addGroup adds whole blocks, of which each spans so many stamps.
func addGroup(b *inbox, s entry.Outpost, firstBlock, blocks int, span entry.Stamp) {
	all := entry.Range{First: entry.Number(firstBlock*block.Size + 1), Last: entry.Number((firstBlock + blocks) * block.Size)}
	for n := all.First; n < all.Last; n += block.Size {
		b.addPiece(heardPiece{Piece: fakePiece(s, n, n+block.Size-1), lane: frame.Backlog}, nil, true)
	}
	b.level(levelling{s, all, span * entry.Stamp(firstBlock+1), span * entry.Stamp(firstBlock+blocks+1)})
}

func TestGroupsAreTakenSideBySide(t *testing.T) {
	b := newInbox(4, 32<<20, nil)
	addGroup(b, 0, 0, 3, 100)
	addGroup(b, 0, 3, 3, 100)
	addGroup(b, 1, 0, 3, 220)
	b.addPiece(heardPiece{Piece: fakePiece(3, 1, 10), lane: frame.Backlog, heard: time.Minute}, nil, true)
	var streams []entry.Outpost
	for more := true; more; {
		var in Inbound
		in, more = b.takeBacklog(1, 0)
		streams = append(streams, in.Pieces[0].Stream)
	}
	if want := []entry.Outpost{3, 0, 0, 1, 0, 0, 1, 0, 0, 1}; !slices.Equal(streams, want) {
		t.Errorf("the pieces came from the streams %v, want %v", streams, want)
	}
}

func TestAPieceThatWaitsItsTurnIsNoSignOfASlowDisk(t *testing.T) {
	b := newInbox(2, 32<<20, nil)
	addGroup(b, 0, 0, 3, 100)
	b.addPiece(heardPiece{Piece: fakePiece(1, 1, 10), heard: time.Minute}, nil, true)
	if lag := b.lag(3 * time.Minute); lag != 2*time.Minute {
		t.Errorf("the lag is %v", lag)
	}
}

func cellAt(s entry.Outpost, firstBlock int) group.Cell {
	first := entry.Number(firstBlock * block.Size)
	return group.Grid{Most: 256}.Cut(group.Track{Stream: s}, spans.Of(entry.Range{First: first + 1, Last: first + 256*block.Size}))[0]
}

func TestAGroupFromBehindAGapDoesNotKeepOutTheOneThatFillsIt(t *testing.T) {
	b := newInbox(1, 32<<20, nil)
	addGroup(b, 0, 512, 256, 100)
	if earlier, later := b.hasRoom(cellAt(0, 256)), b.hasRoom(cellAt(0, 768)); !earlier || later {
		t.Errorf("there is room for the earlier group: %t, and for the later: %t", earlier, later)
	}
}

func TestTheInboxHasRoomForAGroupOfEachStreamWithinItsLimit(t *testing.T) {
	const streams, limit = 16, 32 << 20
	b, added := newInbox(streams, limit, nil), 0
	for s := range entry.Outpost(streams) {
		for first := 0; b.hasRoom(cellAt(s, first)); first += 256 {
			if addGroup(b, s, first, 256, 100); first > 0 {
				t.Fatalf("stream %d has a second group", s)
			}
			added++
		}
	}
	if added < 4 || b.bytes > limit*3/4 {
		t.Errorf("%d groups take %d MiB", added, b.bytes>>20)
	}
	live := spans.Of(entry.Range{First: 9000*block.Size + 1, Last: 9001 * block.Size})
	if !b.hasRoom(group.Grid{Most: freshBlocks}.Cut(group.Track{}, live)[0]) {
		t.Error("they keep out a group of live entries")
	}
}
