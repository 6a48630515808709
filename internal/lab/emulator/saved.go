package emulator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/replica/folder"
)

// Mission time stands still while an emulated network is stopped, so what is
// in flight must still be in flight afterwards, and a dark link still dark.

const (
	weatherFile   = "weather.toml"
	flightVersion = 1
	flightHeader  = 12 // at most: the mission time still to go, and a length
	// resumeGrace holds saved datagrams back while the replicas start.
	resumeGrace = time.Second
)

func (r *relay) flightPath(dir string) string {
	return filepath.Join(dir, strings.Replace(r.name, ">", "_", 1)+".flight")
}

func (r *relay) saveFlights(dir string) error {
	if len(r.flights) == 0 {
		return nil
	}
	now := r.now()
	data := make([]byte, 0, int(r.inFlight)+flightHeader*len(r.flights))
	for _, f := range r.flights {
		data = wire.Bytes(wire.Int(data, max(0, f.due-now)), f.data)
	}
	r.flights = nil
	return disk.WriteFile(vfs.Default, r.flightPath(dir), flightVersion, data)
}

func (r *relay) loadFlights(dir string) error {
	data, err := disk.ReadFile(vfs.Default, r.flightPath(dir), flightVersion)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	saved, err := decodeFlights(data)
	if err != nil {
		return err
	}
	from := r.now() + r.network.Mission(resumeGrace)
	for _, f := range saved {
		r.hold(flight{from + f.due, f.data})
	}
	return os.Remove(r.flightPath(dir))
}

func decodeFlights(data []byte) (saved []flight, err error) {
	r := wire.Reader{Rest: data}
	for len(r.Rest) > 0 {
		saved = append(saved, flight{time.Duration(r.Int()), r.Bytes()})
	}
	return saved, r.Close()
}

// savedWeather holds the links whose weather is not the usual one.
type savedWeather struct {
	Links map[string]Weather `toml:"links"`
}

func (e *emulator) saveWeather() error {
	saved := savedWeather{Links: map[string]Weather{}}
	for _, r := range e.relays {
		if w := r.state().Weather; w != Usual(r.link) {
			saved.Links[r.name] = w
		}
	}
	return folder.WriteTOML(filepath.Join(e.folder.Dir, weatherFile), saved)
}

func (e *emulator) loadWeather() error {
	var saved savedWeather
	if err := folder.ReadTOML(filepath.Join(e.folder.Dir, weatherFile), &saved); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, r := range e.relays {
		if w, ok := saved.Links[r.name]; ok {
			r.model.Weather = w
		}
	}
	return nil
}
