package vault

import "meridian.example/meridian/internal/base/disk"

// A server or a file system with checksums of its own gives an error in place of a rotten object's bytes. Taken for the store's trouble,
// that would stop the read-back at that object for good, and keep a restore from turning to another copy.

// rotTries is how often an object must fail, with the marker read after each, to count as damaged.
const rotTries = 4

// getOrBlame reads an object. If that keeps failing in a way that rot may cause, while the store gives its marker, the error wraps disk.ErrCorrupt.
func getOrBlame(name string, get func(name string) ([]byte, error), mayBeRot func(error) bool) (data []byte, err error) {
	for range rotTries {
		if data, err = get(name); err == nil || name == markerName || !mayBeRot(err) {
			return data, err
		}
		if _, unwell := get(markerName); unwell != nil {
			return nil, err
		}
	}
	return nil, disk.Corruptf("%s, again and again, though the store gives other objects; if part of the store is down, try again once it is back", err.Error())
}
