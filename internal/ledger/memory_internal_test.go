package ledger

import (
	"errors"
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/disk"
)

// flip changes a bit of a string in place.
func flip(s string) { unsafe.Slice(unsafe.StringData(s), len(s))[0] ^= 1 }

func TestDamageInMemoryReachesNoSnapshot(t *testing.T) {
	for name, damage := range map[string]func(*Ledger, *savedState){
		"nothing": func(*Ledger, *savedState) {},
		"a name":  func(l *Ledger, _ *savedState) { flip(l.accounts.Name(l.accounts.Known(payee))) },
		"a contact plan": func(_ *Ledger, s *savedState) {
			s.State.ContactsVersion, s.Contacts = contacts.Version{Sum: 1}, []byte{1}
		},
	} {
		digests(t, 4, func(l *Ledger) {
			saved := savedState{State: l.smallState()}
			damage(l, &saved)
			_, err := saved.encode(NewestFormat, l.accounts.Copy(l.mu.RLocker()), l.accounts.CopyCredits(l.mu.RLocker()), l.tokens.Clone(), nil)
			if errors.Is(err, disk.ErrCorrupt) != (name != "nothing") {
				t.Errorf("damage to %s was saved with %v", name, err)
			}
		})
	}
}
