package ledger

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/disk"
)

func TestDamageInMemoryReachesNoSnapshot(t *testing.T) {
	for name, damage := range map[string]func(*Ledger, *savedState){
		"nothing": func(*Ledger, *savedState) {},
		"a contact plan": func(_ *Ledger, s *savedState) {
			s.State.ContactsVersion, s.Contacts = contacts.Version{Sum: 1}, []byte{1}
		},
	} {
		digests(t, 4, func(l *Ledger) {
			saved := savedState{State: l.smallState()}
			damage(l, &saved)
			_, err := saved.encode(NewestFormat)
			if errors.Is(err, disk.ErrCorrupt) != (name != "nothing") {
				t.Errorf("damage to %s was saved with %v", name, err)
			}
		})
	}
}
