package vault

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

// The shelves, each of which holds one kind of object. A name is the vault's root, a shelf, and
// numbers in hex, of which the first is the lineage.
const (
	lineageShelf  = "lineages/"
	logShelf      = "log/"
	tailShelf     = "tails/"
	snapshotShelf = "snapshots/"
	extentShelf   = "files/"
)

// join writes numbers so that names sort as the numbers do.
func join(numbers ...uint64) string {
	parts := make([]string, len(numbers))
	for i, n := range numbers {
		parts[i] = fmt.Sprintf("%016x", n)
	}
	return strings.Join(parts, "-")
}

// split reads what join wrote, if that was as many numbers as are wanted.
func split(text string, into ...*uint64) bool {
	parts := strings.Split(text, "-")
	if len(parts) != len(into) {
		return false
	}
	for i, part := range parts {
		var err error
		if *into[i], err = strconv.ParseUint(part, 16, 64); err != nil || len(part) != 16 {
			return false
		}
	}
	return true
}

// list parses the names on a shelf that begin with prefix and sort after the given one.
// It skips other files, such as those that a share's server leaves.
func list[T any](v *Vault, shelf, prefix, after string, parse func(string) (T, bool)) (found []T, err error) {
	shelf = v.root + shelf
	names, err := v.store.List(shelf+prefix, shelf+after, func() {})
	if err != nil {
		return nil, fmt.Errorf("list the vault: %w", err)
	}
	for _, name := range names {
		if parsed, ok := parse(strings.TrimPrefix(name, shelf)); ok {
			found = append(found, parsed)
		}
	}
	return found, nil
}

// begin starts the content of an object. It has the object's name, so that one in another's place is damage.
func (v *Vault) begin(buf []byte, name string) []byte {
	return wire.Bytes(append(buf, version), v.root+name)
}

// put stores an object, and fails unless the vault then still has the earlier ones.
func (v *Vault) put(name string, data []byte, earlier ...string) error {
	if len(data) > maxObject {
		return fmt.Errorf("%s would have %d bytes, which is more than an object may", name, len(data))
	}
	// Another share can be mounted in the vault's place at any time. The first look keeps the object out of it,
	// and the second keeps an object that went there after all from counting as stored. On a slow store,
	// the look after one object serves as the look before the next.
	if v.now() >= time.Duration(v.seenUntil.Load()) {
		if err := v.checkInPlace(); err != nil {
			return err
		}
	}
	if err := v.store.Put(v.root+name, data); err != nil {
		return err
	}
	return v.checkInPlace(earlier...)
}

// get takes an object that is missing for damage, since a listing or another object has named it.
func (v *Vault) get(name string) ([]byte, error) {
	data, err := v.store.Get(v.root + name)
	if errors.Is(err, os.ErrNotExist) {
		if _, err := Open(v.store, v.Owner); err != nil {
			return nil, err
		}
		return nil, disk.Corruptf("%s is missing from %s", name, v)
	}
	return data, err
}

// getSealed gives what follows begin, in an object that disk.Seal ended.
func (v *Vault) getSealed(name string) (wire.Reader, error) {
	data, err := v.get(name)
	if err == nil {
		data, err = disk.Unseal(name+" in "+v.String(), data)
	}
	if err == nil && (data[0] != shardedVersion || !strings.HasPrefix(name, snapshotShelf)) {
		err = disk.CheckVersion(name, data[0], version)
	}
	if err != nil {
		return wire.Reader{}, err
	}
	in := wire.Reader{Rest: data[1:]}
	if string(in.Bytes()) != v.root+name {
		return in, disk.Corruptf("%s in %s has another object's content", name, v)
	}
	return in, nil
}

func (v *Vault) putJSON(name string, value any) (size int, err error) {
	return v.putJSONAs(version, name, value)
}

func (v *Vault) putJSONAs(version byte, name string, value any) (size int, err error) {
	text, err := json.Marshal(value)
	if err != nil {
		return 0, err
	}
	data := append(v.begin(nil, name), text...)
	data[0] = version
	data = disk.Seal(data, 0)
	return len(data), v.put(name, data)
}

func (v *Vault) getJSON(name string, value any) (size int, err error) {
	in, err := v.getSealed(name)
	if err == nil && json.Unmarshal(in.Rest, value) != nil {
		return 0, disk.Corruptf("%s in %s is malformed", name, v)
	}
	return len(in.Rest), err
}

func (v *Vault) remove(name string) error { return v.store.Delete(v.root + name) }

// hash is the first half of the data's SHA-256, in the form of two numbers of a name.
func hash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:8]) + "-" + hex.EncodeToString(sum[8:16])
}

func damaged(err error) bool { return errors.Is(err, disk.ErrCorrupt) }
