package lab

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
)

// Contacts names the contact plans of an emulated network. Either file may be left out.
type Contacts struct {
	Planned string            // what the replicas are told
	Actual  string            // what the emulator's links do
	Map     map[string]string // the outposts of the files' nodes
	// Start gives the time that the files' relative times count from. The default is now.
	Start func(now time.Time) (time.Time, error)
}

func (c Contacts) options(now time.Time) (o contacts.Options, err error) {
	start := now.Truncate(time.Second)
	if c.Start != nil {
		start, err = c.Start(start)
	}
	return contacts.Options{Map: c.Map, Start: entry.TimeOf(start)}, err
}

// Check reports a mistake in either file, so that no network need be started to find it.
func (c Contacts) Check(n *network.Network) error {
	options, err := c.options(time.Now())
	for _, path := range []string{c.Planned, c.Actual} {
		if path != "" && err == nil {
			_, _, err = contacts.ReadFile(path, n, options)
		}
	}
	return err
}

// LoadContacts puts both plans in force, with one start. Its notes say what the files' readers left
// out or filled in.
func (l *Lab) LoadContacts(ctx context.Context, c Contacts) (notes []string, err error) {
	anchor, err := l.Anchor()
	if err != nil {
		return nil, err
	}
	options, err := c.options(anchor.At(time.Now(), l.Network.Speed).UTC())
	if err != nil {
		return nil, err
	}
	for _, file := range []struct {
		path string
		load func(context.Context, string, contacts.Options) ([]string, error)
	}{{c.Actual, l.loadActual}, {c.Planned, l.loadPlanned}} {
		if file.path == "" {
			continue
		}
		found, err := file.load(ctx, file.path, options)
		if err != nil {
			return nil, err
		}
		for _, note := range found {
			notes = append(notes, file.path+": "+note)
		}
	}
	return notes, nil
}

func (l *Lab) loadActual(ctx context.Context, path string, options contacts.Options) ([]string, error) {
	plan, notes, err := contacts.ReadFile(path, l.Network, options)
	if err != nil {
		return nil, err
	}
	control, err := emulator.Dial(l.Admin)
	if err != nil {
		return nil, err
	}
	anchor, err := l.Anchor()
	if err != nil {
		return nil, err
	}
	return notes, control.Follow(ctx, plan, anchor)
}

// loadPlanned gives the plan to every outpost, so that none has to wait for a contact to hear of it.
func (l *Lab) loadPlanned(ctx context.Context, path string, options contacts.Options) (notes []string, err error) {
	file, err := contacts.LoadFile(path)
	if err != nil {
		return nil, err
	}
	for home := range l.Network.Active().All() {
		c, err := l.ownClient(home)
		if err != nil {
			return nil, err
		}
		loaded, err := c.LoadContacts(ctx, &api.LoadContactsRequest{File: file, Map: options.Map, Start: timestamppb.New(options.Start.UTC())})
		c.Close()
		if err != nil {
			return nil, fmt.Errorf("load %s at %s: %w", path, l.Network.Name(home), err)
		}
		notes = loaded.Notes
	}
	return notes, nil
}

// ActualContacts is the plan that the emulator's links keep to, or nil.
func (l *Lab) ActualContacts(ctx context.Context) (*contacts.Plan, error) {
	control, err := emulator.Dial(l.Admin)
	if err != nil {
		return nil, err
	}
	return control.ActualContacts(ctx)
}
