package rpc

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"

	"meridian.example/meridian/api"
)

// precheckJSON refuses two things that protojson would take. One is an amount with a
// point or an exponent: protojson reads "12.00" as 12, where its writer means 1200 minor
// units. The other is a batch of too many rows, all of which protojson would build.
//
// It finds only strings, braces and colons, and leaves syntax errors for protojson to name.
// Reading encoding/json's tokens would cost more than protojson itself (journal/api.md).
func precheckJSON(data []byte, isBatch bool) error {
	var lastString []byte
	depth, rows := 0, 0
	for i := 0; i < len(data); i++ {
		switch data[i] {
		case '"':
			lastString = leadingString(data[i:])
			i += len(lastString) - 1
		case '{':
			if depth++; isBatch && depth > 1 {
				if rows++; rows > api.MaxBatch {
					return errTooManyRows
				}
			}
		case '}':
			depth--
		case ':':
			name := unquote(lastString)
			lastString = nil
			if amount, bad := badAmount(name, data[i+1:]); bad {
				if isBatch && depth > 1 {
					name = fmt.Appendf(nil, "payments/%d/%s", rows-1, name)
				}
				return Problemf(api.ReasonMalformed, `%.80s is %.40q, and must be a whole number of minor units in plain digits: 12.50 is "1250"`, name, amount)
			}
		}
	}
	return nil
}

var (
	plainDigits   = regexp.MustCompile(`^-?(0|[1-9][0-9]*)$`)
	leadingNumber = regexp.MustCompile(`^[-0-9][-+.0-9eE]*`)
)

// badAmount reports whether the field with this name, whose value starts rest, is an
// amount in anything but plain digits. The name of every amount in the schema ends in _minor.
func badAmount(name, rest []byte) (amount []byte, bad bool) {
	if !bytes.HasSuffix(name, []byte("_minor")) && !bytes.HasSuffix(name, []byte("Minor")) {
		return nil, false
	}
	if rest = bytes.TrimLeft(rest, " \t\r\n"); bytes.HasPrefix(rest, []byte(`"`)) {
		amount = unquote(leadingString(rest))
	} else if amount = leadingNumber.Find(rest); amount == nil {
		return nil, false // null, or a value that protojson refuses
	}
	return amount, !plainDigits.Match(amount)
}

// leadingString gives the JSON string that starts data, with its quotes, or all of data if it never ends.
func leadingString(data []byte) []byte {
	for i := 1; i < len(data); i++ {
		switch data[i] {
		case '\\':
			i++
		case '"':
			return data[:i+1]
		}
	}
	return data
}

// unquote gives the text of a JSON string.
func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return bytes.Trim(quoted, `"`)
	}
	var text string
	_ = json.Unmarshal(quoted, &text) // protojson refuses a bad escape too
	return []byte(text)
}
