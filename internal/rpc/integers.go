package rpc

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"

	"meridian.example/meridian/api"
)

var (
	digitsOnly = regexp.MustCompile(`^-?(0|[1-9][0-9]*)$`)
	oneNumber  = regexp.MustCompile(`^-?[0-9][0-9.eE+-]*$`)
)

// checkIntegers refuses the integers that protojson would misread. It takes
// "12.00" for 12, where a caller means 1200 minor units, and it stops at the
// comma of "1,250". Unknown or repeated fields, and values of the wrong type, are left to protojson.
func checkIntegers(data []byte, schema protoreflect.MessageDescriptor) error {
	return checkObject(jsontext.NewDecoder(bytes.NewReader(data), jsontext.AllowDuplicateNames(true)), schema)
}

func checkObject(in *jsontext.Decoder, schema protoreflect.MessageDescriptor) error {
	if in.PeekKind() != '{' {
		return in.SkipValue()
	}
	return eachMember(in, '}', func() error {
		name, err := in.ReadToken()
		if err != nil {
			return err
		}
		field := schema.Fields().ByJSONName(name.String())
		if field == nil {
			field = schema.Fields().ByTextName(name.String())
		}
		if field == nil {
			return in.SkipValue()
		}
		if field.IsList() && in.PeekKind() == '[' {
			return eachMember(in, ']', func() error { return checkValue(in, field) })
		}
		return checkValue(in, field)
	})
}

// eachMember reads an object or an array, and calls read for each of its members.
func eachMember(in *jsontext.Decoder, end jsontext.Kind, read func() error) error {
	_, err := in.ReadToken()
	for err == nil && in.PeekKind() != end {
		err = read()
	}
	if err == nil {
		_, err = in.ReadToken()
	}
	return err
}

func checkValue(in *jsontext.Decoder, field protoreflect.FieldDescriptor) error {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return checkObject(in, field.Message())
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.BoolKind, protoreflect.EnumKind, protoreflect.DoubleKind, protoreflect.FloatKind:
		return in.SkipValue()
	default:
		return checkInteger(in, string(field.Name()))
	}
}

func checkInteger(in *jsontext.Decoder, name string) error {
	if kind := in.PeekKind(); kind != '"' && kind != '0' {
		return in.SkipValue()
	}
	token, err := in.ReadToken()
	switch {
	case err != nil:
		return err
	case strings.HasSuffix(name, "_minor") && !digitsOnly.MatchString(token.String()):
		return Problemf(api.ReasonMalformed, `%s is %.40q, and must be a whole number of minor units in plain digits: 12.50 is "1250"`, in.StackPointer()[1:], token.String())
	case !oneNumber.MatchString(token.String()):
		return Problemf(api.ReasonMalformed, "%s is %.40q, and must be a whole number", in.StackPointer()[1:], token.String())
	}
	return nil
}
