package vault

import (
	"cmp"
	"errors"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// Spares are the other copies that are asked for what one copy lacks. None is trusted, since all that they give is checked.
// The zero value has none. Once they have been added, any goroutine may ask.
type Spares struct {
	// Sources give parts of files.
	Sources []cold.Source
	// Logs give committed log entries from first to last, or nil.
	Logs []func(first, last uint64) []*pb.Entry

	mu         sync.Mutex
	unanswered error
}

// AddVault adds the files of all of a vault's or a backup's snapshots.
func (s *Spares) AddVault(v *Vault) { s.add(v.Parts(0).read) }

// AddArchive adds an archive's files.
func (s *Spares) AddArchive(a Archive) { s.add(a.get) }

// Add adds any other source.
func (s *Spares) Add(source cold.Source) {
	s.add(func(p transfer.Part) ([]byte, error) { return source(p), nil })
}

func (s *Spares) add(read func(transfer.Part) ([]byte, error)) {
	s.Sources = append(s.Sources, func(p transfer.Part) []byte {
		s.mu.Lock()
		defer s.mu.Unlock()
		data, err := read(p)
		if errors.Is(err, ErrMayPass) {
			s.unanswered = cmp.Or(s.unanswered, err)
		}
		return data
	})
}

// Unanswered is the first error of a spare that may pass. Unless it is nil, nothing is known to be missing from every copy.
func (s *Spares) Unanswered() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unanswered
}

// extent gives the bytes of a vault's extent, which begins at an offset of a file, if one spare has them all.
// That needs none of the snapshot's sums, so it works for a file that has grown since the spare was made.
func (s *Spares) extent(name string, offset int64, e extent) []byte {
	for i := 0; i < len(s.Sources) && e.Name != "" && !e.lost(); i++ {
		if data := s.Sources[i](transfer.Part{Name: name, Offset: offset, Size: e.Size}); int64(len(data)) == e.Size && hash(data) == e.hash() {
			return data
		}
	}
	return nil
}

// pieces gathers some bytes of a file by the snapshot's sums. It leaves zeros where no spare has them.
func (s *Spares) pieces(f *transfer.File, offset, size int64) (data []byte, whole bool) {
	if f.Extents.Bytes == 0 || offset+size > f.Size {
		return nil, false
	}
	data, whole = make([]byte, size), true
	for at := offset; at < offset+size; {
		p := f.Extent(int(at / f.Extents.Bytes))
		if found := cold.Fetch(s.Sources, p); found != nil {
			copy(data[at-offset:], found[at-p.Offset:])
		} else {
			whole = false
		}
		at = p.Offset + p.Size
	}
	return data, whole
}
