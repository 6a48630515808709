package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"meridian.example/meridian/api"
)

// It goes through the schema, so that no new list can be left out.
func TestEveryListOfARequestIsAdmittedBeforeItIsDecoded(t *testing.T) {
	const rows = 1000
	service, err := protoregistry.GlobalFiles.FindDescriptorByName("meridian.v1.Ledger")
	if err != nil {
		t.Fatal(err)
	}
	lists := 0
	for methods, i := service.(protoreflect.ServiceDescriptor).Methods(), 0; i < methods.Len(); i++ {
		kind, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(i).Input().FullName())
		if err != nil {
			t.Fatal(err)
		}
		for fields, j := kind.Descriptor().Fields(), 0; j < fields.Len(); j++ {
			field, request := fields.Get(j), kind.New()
			if !field.IsMap() && (!field.IsList() || field.Kind() == protoreflect.Fixed32Kind) { // those take what they do on the wire
				continue
			}
			lists++
			for n := range rows {
				if field.IsMap() {
					request.Mutable(field).Map().Set(protoreflect.ValueOf(fmt.Sprint(n)).MapKey(), protoreflect.ValueOf(""))
				} else {
					list := request.Mutable(field).List()
					list.Append(list.NewElement())
				}
			}
			full, told := errors.New("full"), 0
			for _, c := range Codecs(func(_ context.Context, rows int) error { told = rows; return full }) {
				var body bytes.Buffer
				if err := c.MarshalWrite(t.Context(), &body, request.Interface()); err != nil {
					t.Fatal(err)
				}
				into := kind.New().Interface()
				if err := c.UnmarshalRead(t.Context(), &body, into); !errors.Is(err, full) || told < rows || proto.Size(into) > 0 {
					t.Errorf("%s in %s: admitted as %d rows, with %d bytes decoded and the error %v", field.FullName(), c.Name(), told, proto.Size(into), err)
				}
			}
		}
	}
	if lists < 3 {
		t.Errorf("only %d lists were found", lists)
	}
}

func TestAMapOfTooManyNodesIsNotDecoded(t *testing.T) {
	codecs := Codecs(func(context.Context, int) error { return nil })
	for i, body := range []string{strings.Repeat("\x12\x00", 2*api.MaxBatch), `{"map":{` + strings.Repeat(`"a":"b",`, 2*api.MaxBatch)} {
		if err := codecs[i].UnmarshalRead(t.Context(), strings.NewReader(body), new(api.LoadContactsRequest)); !errors.Is(err, errTooManyNodes) {
			t.Errorf("%s: %v", codecs[i].Name(), err)
		}
	}
}
