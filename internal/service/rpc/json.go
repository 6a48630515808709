package rpc

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian.example/meridian/api"
)

var printing = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// AppendJSON appends a message as the API prints it.
func AppendJSON(dst []byte, msg proto.Message) ([]byte, error) { return appendJSON(dst, msg, printing) }

// AppendSetFields is AppendJSON without the fields that have their defaults.
func AppendSetFields(dst []byte, msg proto.Message) ([]byte, error) {
	return appendJSON(dst, msg, protojson.MarshalOptions{UseProtoNames: true})
}

func appendJSON(dst []byte, msg proto.Message, options protojson.MarshalOptions) ([]byte, error) {
	text, err := options.Marshal(msg)
	if err != nil {
		return dst, err
	}
	return jsontext.AppendFormat(dst, text, jsontext.PreserveRawStrings(true)) // protojson adds spaces that differ from build to build
}

func decodeJSON(data []byte, msg proto.Message) error {
	if len(data) == 0 {
		return nil // as curl sends for a call with no fields
	}
	if err := checkAmounts(data, msg.ProtoReflect().Descriptor().Fields()); err != nil {
		return err
	}
	if err := protojson.Unmarshal(data, msg); err != nil { // it repeats what is wrong, which may be all of the request
		return Problemf(api.ReasonMalformed, "%.300s", err)
	}
	return nil
}

// checkAmounts wants each amount, as a number or a string, in plain digits. The name of every amount in the schema ends in _minor.
// protojson would also take a point or an exponent, and read "12.00" as 12 where its writer means 1200 minor units.
// It would take null too, which is how JavaScript writes NaN, and a refund with no amount pays back all.
func checkAmounts(data []byte, fields protoreflect.FieldDescriptors) error {
	in := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true)) // protojson refuses those, in either spelling
	for {
		token, err := in.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if within, read := in.StackIndex(in.StackDepth()); within != '{' || read%2 == 0 {
			continue // not a name
		}
		name := token.String()
		if field := fields.ByJSONName(name); field != nil && field.IsMap() { // its keys are the caller's words
			err = in.SkipValue()
		} else if strings.HasSuffix(name, "_minor") || strings.HasSuffix(name, "Minor") {
			err = checkAmount(in)
		}
		if err != nil {
			return err
		}
	}
}

func checkAmount(in *jsontext.Decoder) error {
	token, err := in.ReadToken()
	if err != nil {
		return err
	}
	text := token.String()
	digits := strings.TrimPrefix(text, "-")
	if _, err = strconv.ParseInt(text, 10, 64); err != nil || digits[0] == '+' || digits[0] == '0' && len(digits) > 1 {
		return Problemf(api.ReasonMalformed, `%.80s is %.40q, and must be a whole number of minor units in plain digits: 12.50 is "1250"`, in.StackPointer()[1:], text)
	}
	return nil
}
