package raftgroup

import (
	"encoding/hex"
	"reflect"
	"testing"

	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// The previous release ignores a peer whose hello has more than it knows, even if that is sent only in a rare state, such as behind a fence.
// So a new field must wait until the outpost's format has risen.
func TestAHelloHasOnlyWhatThePreviousReleaseReads(t *testing.T) {
	const fields, recordFields, frozen = 27, 6, "0401000000000000000000000000000000000000000000000000000000000000090a0101010203040305060701080b0c"
	record := takeover.Record{Claims: takeover.Claims{{{Slot: 1, ID: 2, Placement: 3, Ticket: 4}}}, Phase: takeover.Aborted, Ticket: 5, Survivors: 6, Term: 7, Aborts: []uint64{8}}
	h := hello{run: 4, serial: 1, removed: 9, lacking: 10, takeovers: record, fence: 11, steady: 12}
	if got := hex.EncodeToString(h.append(nil)); got != frozen {
		t.Errorf("a hello with every optional part is %s", got)
	}
	if n, m := reflect.TypeOf(h).NumField(), reflect.TypeOf(record).NumField(); n != fields || m != recordFields {
		t.Errorf("a hello has %d fields, and its record of takeovers %d", n, m)
	}
}
