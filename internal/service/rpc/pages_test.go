package rpc

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
)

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
