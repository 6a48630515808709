package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/lab/check"
)

const savedVersion = 1

// Saved is how far audits have got. The zero value is before the first. docs/formats/folders.md describes its file.
type Saved struct {
	Network string `json:"network"`
	Genesis int64  `json:"genesis,string"`
	// Repeats is by restore.
	Repeats map[string]savedRepeats `json:"repeats,omitempty"`
	// Longest is the end of the longest history that any of them has seen. The progress is that of the shortest.
	Longest *savedCheckpoint `json:"longest,omitempty"`

	progress []byte
}

type savedCheckpoint struct {
	Position entry.Position `json:"position"`
	Hash     string         `json:"hash"`
}

// savedRepeats is a restore's possible duplicates among its outpost's entries up to a number.
type savedRepeats struct {
	Through entry.Number `json:"through"`
	Count   uint64       `json:"count"`
	Listed  []Repeat     `json:"listed"`
}

// ReadSaved gives the zero value if there is no such file. It refuses any other file that no audit of the network wrote, so that none is overwritten.
func ReadSaved(path string, n *network.Network) (*Saved, error) {
	s := new(Saved)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return s, nil
	}
	data, err := disk.ReadFile(vfs.Default, path, savedVersion)
	if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrVersion) {
		return nil, err
	}
	in := wire.Reader{Rest: data}
	if err != nil || json.Unmarshal(in.Bytes(), s) != nil {
		return nil, fmt.Errorf("%s is not a file that verify --resume wrote, or is damaged; name a new file to replay the history from its start", path)
	}
	if s.Network != n.ID || s.Genesis != n.Genesis.UnixNano() {
		return nil, fmt.Errorf("%s is from an audit of another network than %s, or of one that was founded again under that name", path, n.ID)
	}
	s.progress = in.Rest
	return s, nil
}

// Write replaces a file whole or not at all.
func (s *Saved) Write(path string) error {
	head, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return disk.WriteFile(vfs.Default, path, savedVersion, wire.Bytes(nil, head), s.progress)
}

// resume gives the furthest checkpoint of the earlier audits, or nil if there is none.
func (s *Saved) resume(checker *check.Checker) (*Checkpoint, error) {
	if s == nil || s.progress == nil {
		return nil, nil
	}
	p, err := checker.Resume(s.progress)
	if errors.Is(err, check.ErrProgressAhead) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("the file of --resume can't be used: %w; name a new file to replay the history from its start", err)
	}
	checker.SawHash("the last audit", p.Position, p.Hash) // for a history that is replayed from its start
	if s.Longest == nil {
		return &Checkpoint{p.Position, p.Hash}, nil
	}
	hash, err := ParseHash(s.Longest.Hash)
	checker.SawHash("the last audit", s.Longest.Position, hash)
	return &Checkpoint{s.Longest.Position, hash}, err
}

// further is the checkpoint to save: the end of this audit's longest history, unless an earlier audit saw more.
func further(resumed *Checkpoint, longest *check.Summary) *savedCheckpoint {
	if resumed != nil && resumed.Position > longest.Length {
		return &savedCheckpoint{resumed.Position, resumed.Hash.String()}
	}
	return &savedCheckpoint{longest.Length, longest.Hash.String()}
}

// furthest picks the history at whose end the next audit goes on. That is the shortest that is still growing, since a shorter one would be replayed from its start.
// It is never one that ends before the last audit did.
func (a *Audit) furthest(histories []check.History, summaries []check.Summary, result *Result) (shortest *check.Summary) {
	for i, h := range histories {
		s := &summaries[i]
		if result.Outposts[h.Outpost].Checked && a.Network.Active().Has(h.Outpost) && (s.ResumedAt > 0 || a.Saved.progress == nil) && s.Length > 0 &&
			(shortest == nil || s.Length < shortest.Length) {
			shortest = s
		}
	}
	return shortest
}
