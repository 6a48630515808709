package vault

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Store holds named objects. A name is a path with slashes. Its methods block, and are safe for concurrent use.
type Store interface {
	// Put stores an object whole or not at all, and durably if it returns nil. It doesn't keep data.
	// If the name exists, it may keep that object or replace it. Most objects are under 8 MiB, and none is over 128 MiB.
	Put(name string, data []byte) error
	// Create is Put for a small object whose name must be free. Otherwise it keeps what is there, and the error wraps os.ErrExist.
	// That may be this call's own object, if an answer was lost. Some servers ignore the condition, so prove it first.
	Create(name string, data []byte) error
	// Get gives an object, or an error that wraps os.ErrNotExist.
	Get(name string) ([]byte, error)
	// Probe fails as Get would for an object that is missing, and otherwise reads next to none of it.
	Probe(name string) error
	// List gives, in order, all the whole names that begin with prefix and sort after the given name.
	// It leaves out those with another slash after the prefix. A listing may be out of date.
	// A store that lists in pages calls progress as they come, so that a long listing is not taken for a call that hangs.
	List(prefix, after string, progress func()) ([]string, error)
	// Delete removes an object, if it exists.
	Delete(name string) error
	// String says where the store is, for messages. It has no secret.
	String() string
}

// At gives the store at a location, as a network file or an operator names it. It doesn't look whether the store is there.
func At(location string) (Store, error) {
	switch found := urlScheme.FindStringSubmatch(location); {
	case location == "":
		return nil, errors.New("name a folder, or a bucket as s3://bucket/prefix")
	case found == nil:
		return Folder(vfs.Default, location), nil
	case strings.EqualFold(found[1], "s3:"):
		return Bucket(location, os.Getenv)
	default:
		return nil, fmt.Errorf("%q names another machine or service, and only s3:// is supported; mount it and name the folder, or write a local folder as ./name", found[1])
	}
}

// IsBucket reports whether a location is written as a bucket's.
func IsBucket(location string) bool { return strings.HasPrefix(strings.ToLower(location), "s3://") }

// Resolve makes a relative folder relative to root, and leaves any other location as it is.
func Resolve(root, location string) string {
	if location == "" || filepath.IsAbs(location) || urlScheme.MatchString(location) {
		return location
	}
	return filepath.Join(root, location)
}

// Broken is a store that fails every call, for a location that can't be used.
func Broken(location string, err error) Store { return broken{location, err} }

type broken struct {
	location string
	err      error
}

func (b broken) Put(string, []byte) error                      { return b.err }
func (b broken) Create(string, []byte) error                   { return b.err }
func (b broken) Get(string) ([]byte, error)                    { return nil, b.err }
func (b broken) Probe(string) error                            { return b.err }
func (b broken) List(string, string, func()) ([]string, error) { return nil, b.err }
func (b broken) Delete(string) error                           { return b.err }
func (b broken) String() string                                { return b.location }

// urlScheme matches the start of a URL, and of the host:path and remote:path of other programs.
// Taken as a folder, any of those would land on the local disk. A colon before a digit is in a time of day.
var urlScheme = regexp.MustCompile(`^([^/:]+:)(\D|$)`)
