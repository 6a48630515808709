package rpc

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
)

func TestPagesOfEntriesSayWhatProtojsonWould(t *testing.T) {
	entries := []*api.Entry{{}}
	for i, nanos := range []int32{0, 1, 1000, 250_000_000, 999_999_999, 10} {
		at := &timestamppb.Timestamp{Seconds: 1_900_000_000, Nanos: nanos}
		entries = append(entries, &api.Entry{
			Position: 1, Stamp: at, Outpost: "o", Number: 2, Kind: "k", From: "f", To: "t", AmountMinor: 3, Memo: "\"é\n<", AcceptedAt: &timestamppb.Timestamp{Nanos: 7},
			Id: "i", State: "s", Extra: "01", Key: `\`, Unreleased: i == 5,
		})
	}
	for _, page := range []proto.Message{
		&api.AccountFeedPage{Entries: entries, Cursor: "c", TakenBack: []*api.TakenBack{{Number: 4}}},
		&api.Books{Entries: entries, Progress: 0.5, Coverage: &api.Coverage{Complete: true}},
		&api.Books{},
	} {
		var got, want any
		quick, quickErr := AppendJSON(nil, page)
		slow, slowErr := printing.Marshal(page)
		if err := errors.Join(quickErr, slowErr, json.Unmarshal(quick, &got), json.Unmarshal(slow, &want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v:\n%s, want\n%s", err, quick, slow)
		}
	}
}

func TestALongPageIsDecodedWholeAndInOrder(t *testing.T) {
	page, read := &api.Books{NextPage: "n"}, new(api.Books)
	for i := range uint64(2*partRows + 1) {
		page.Entries = append(page.Entries, &api.Entry{Number: i})
	}
	data, err := appendBinary(nil, page)
	if err = errors.Join(err, decodeBinary(data, read)); err != nil || !proto.Equal(page, read) {
		t.Errorf("got %d entries, and %v", len(read.Entries), err)
	}
}
