package ledger

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// StreamsFolder has the streams among a snapshot's files.
const StreamsFolder = streamsDir

// FinalStreams reads from a snapshot's state its outpost, the manifest of that folder, and how many entries of each stream were final.
func FinalStreams(state []byte) (home entry.Outpost, manifest []byte, final []entry.Number, _ error) {
	_, saved, err := readSaved(&wire.Reader{Rest: state})
	if err != nil {
		return 0, nil, nil, err
	}
	return saved.Home, saved.Streams, entry.Fit(saved.Tip.Counts, len(saved.Names)), nil
}
