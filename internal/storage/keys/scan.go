package keys

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// Scope is the account that the key belongs to.
func (k *Key) Scope() entry.Account { return k.scope }

// Text undoes Make.
func (k *Key) Text() string {
	if k.form <= MaxText {
		text, _ := binary.Append(nil, binary.BigEndian, k.words) // has a fixed size
		return string(text[:k.form])
	}
	first, lo := k.words[0], k.words[1]
	hi := first<<4>>16<<16 | first>>60<<12 | first&0xfff // the version goes back to its place
	text := fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", hi>>32, hi>>16&0xffff, hi&0xffff, lo>>48, lo&(1<<48-1))
	if k.form == formUpperUUID {
		return strings.ToUpper(text)
	}
	return text
}

// Scan visits every key in no useful order, until visit fails. It reads the whole store, so it is for tools.
// No Put may run meanwhile, and visit must not call the store.
func (s *Store) Scan(visit func(*Key, Record) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return errClosed
	}
	var it item
	for _, m := range append(slices.Clone(s.frozen), s.active) {
		for i := range m.rows {
			m.item(uint32(i), &it)
			if err := visit(&it.key, it.record); err != nil {
				return err
			}
		}
	}
	var r reader
	for _, x := range s.indexes {
		for _, c := range x.sections {
			if err := r.scan(c, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) scan(c *section, visit func(*Key, Record) error) error {
	if c.chapter != nil {
		return new(reader).eachListed(c.chapter, func(c *section) (bool, error) { return false, r.scan(c, visit) })
	}
	at, err := r.openCursor(c)
	for err == nil && len(at.pages) > 0 {
		err = r.nextPage(at)
		for i := 0; err == nil && i < len(at.items); i++ {
			err = visit(&at.items[i].key, at.items[i].record)
		}
	}
	return err
}
