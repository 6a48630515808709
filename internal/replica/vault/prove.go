package vault

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// trialPrefix begins the name of the object with which a store is tried. No reader takes it for one of the shelf's own.
const trialPrefix = lineageShelf + "trial-"

// proofPatience is how long a store that is being tried may take to show a change.
const proofPatience = 5 * time.Second

// prove makes every kind of call that shipping and restoring need, on an object of its own among the vault's.
// Otherwise a missing right, or a prefix that the server lists under another name, would show only in an alarm or a restore.
func (v *Vault) prove() error {
	// The name is as long as any other, since a store limits a name's length with its prefix.
	s, name := v.store, v.root+trialPrefix+rand.Text()+rand.Text()+rand.Text()
	err := v.proveReads(name)
	removal := s.Delete(name) // even if the Put failed, since it may have stored the object all the same
	if err != nil {
		return err
	}
	if removal == nil {
		removal = eventually("a deleted object is still there", func() (bool, error) {
			err := s.Probe(name)
			if errors.Is(err, os.ErrNotExist) {
				return true, nil
			}
			return false, err
		})
	}
	return cannot("delete", removal)
}

func (v *Vault) proveReads(name string) error {
	s, data := v.store, []byte(name)
	if err := s.Put(name, data); err != nil {
		return cannot("put", err)
	}
	got, err := s.Get(name)
	if err == nil && !bytes.Equal(got, data) {
		err = errors.New("an object came back changed")
	}
	if err == nil {
		err = s.Probe(name)
	}
	if err != nil {
		return cannot("get", err)
	}
	const unlisted = "a stored object is not in the listing, as happens if the prefix has a doubled slash or a part that the server rewrites"
	return cannot("list", eventually(unlisted, func() (bool, error) {
		names, err := s.List(v.root+trialPrefix, v.root+lineageShelf, func() {})
		return slices.Contains(names, name), err
	}))
}

// eventually asks until the answer is yes, or fails with the given text after proofPatience.
func eventually(otherwise string, ask func() (bool, error)) error {
	for deadline := time.Now().Add(proofPatience); ; time.Sleep(proofPatience / 20) {
		if yes, err := ask(); yes || err != nil {
			return err
		}
		if time.Now().After(deadline) {
			return errors.New(otherwise)
		}
	}
}

func cannot(call string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("can't %s objects there: %w", call, err)
}
