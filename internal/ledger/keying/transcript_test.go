package keying

import (
	"testing"

	"meridian.example/meridian/internal/ledger/fieldtest"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

func TestTheDigestCoversEveryField(t *testing.T) {
	var all struct {
		Answer request.Answer
		Record keys.Record
	}
	transcript := func(key keys.Key) string {
		var s keyStore
		s.Answered([]request.Answer{all.Answer})
		return string(keys.AppendCanonical(s.Transcript, &key, all.Record))
	}
	const uuid = "01900000-0000-7000-8000-00000000000"
	seen := map[string]bool{}
	for _, key := range []keys.Key{keys.Make(2, "k"), keys.Make(1, uuid+"1"), keys.Make(1, uuid+"2"), keys.Make(1, "12345678a"), keys.Make(1, "12345678b"), keys.Make(1, "k")} {
		seen[transcript(key)] = true
	}
	if len(seen) != 6 {
		t.Error("the transcript leaves out part of a key")
	}
	// The incarnation is added to a receipt afterwards, from the number and the closings, which are in the small state.
	fieldtest.ChangeEach(t, &all, []string{".Answer.Incarnation"}, func(field string) {
		if seen[transcript(keys.Make(1, "k"))] {
			t.Errorf("the transcript leaves out %s", field)
		}
	})
}
