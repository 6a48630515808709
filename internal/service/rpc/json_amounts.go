package rpc

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// amount reads an amount, as a number or a string, in plain digits only. protojson would
// also take a point or an exponent, and read "12.00" as 12 where its writer means 1200 minor units.
// It would take null too, which is how JavaScript writes NaN, and a refund with no amount pays back all.
func (r jsonReader) amount(into *int64) error {
	value, err := r.ReadValue()
	if err != nil {
		return err
	}
	text := string(value)
	if value[0] == '"' {
		text = unquote(value)
	}
	digits := strings.TrimPrefix(text, "-")
	if *into, err = strconv.ParseInt(text, 10, 64); err != nil || digits[0] == '+' || digits[0] == '0' && len(digits) > 1 {
		return r.flaw(fmt.Sprintf(`is %.40q, and must be a whole number of minor units in plain digits: 12.50 is "1250"`, strings.Clone(text)))
	}
	return nil
}

// checkAmounts holds the amounts of a request for protojson to the rule of amount. The name of every amount in the schema ends in _minor.
func checkAmounts(data []byte, fields protoreflect.FieldDescriptors) error {
	r := jsonReader{jsontext.NewDecoder(bytes.NewBuffer(data))}
	for {
		token, err := r.ReadToken()
		if err != nil {
			return nil //nolint:nilerr // this is the end, or a syntax error for protojson to name
		}
		if in, read := r.StackIndex(r.StackDepth()); in != '{' || read%2 == 0 {
			continue // not a name
		}
		name := token.String()
		if field := fields.ByJSONName(name); field != nil && field.IsMap() {
			_ = r.SkipValue() // its keys are the caller's words, and a syntax error is for protojson to name
		} else if strings.HasSuffix(name, "_minor") || strings.HasSuffix(name, "Minor") {
			if err := r.amount(new(int64)); err != nil {
				return err
			}
		}
	}
}
