package rpc

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"meridian.example/meridian/api"
)

var plainDigits = regexp.MustCompile(`^-?(0|[1-9][0-9]*)$`)

// checkAmounts refuses an amount with a point or an exponent. protojson takes
// "12.00" for 12, where its writer means 1200 minor units. The name of every
// amount in the schema ends in _minor. Other faults are left for protojson to name.
func checkAmounts(data []byte) error {
	in := jsontext.NewDecoder(bytes.NewReader(data), jsontext.AllowDuplicateNames(true))
	for isAmount := false; ; {
		token, err := in.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		kind := token.Kind()
		if isAmount && (kind == '"' || kind == '0') && !plainDigits.MatchString(token.String()) {
			return Problemf(api.ReasonMalformed, `%.80s is %.40q, and must be a whole number of minor units in plain digits: 12.50 is "1250"`, in.StackPointer()[1:], token.String())
		}
		// In an object, names and values take turns.
		within, count := in.StackIndex(in.StackDepth())
		isAmount = within == '{' && count%2 == 1 && kind == '"' && (strings.HasSuffix(token.String(), "_minor") || strings.HasSuffix(token.String(), "Minor"))
	}
}
