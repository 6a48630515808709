package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"meridian.example/meridian/internal/sheet/export"
)

// listing streams rows to standard output. With --json they go inside one
// object, as its "entries", so that memory doesn't grow with their number.
type listing struct {
	env     *Env
	encoder export.Encoder
	begun   bool
	// name is that of the object's list, and header replaces the encoder's for CSV or a table.
	name, header string
	// listed says that the list has an item.
	listed bool
}

// newListing picks the format. A feed never ends, so its JSON is an object a line.
func (env *Env) newListing(encoder export.Encoder, format string, feed bool) *listing {
	switch {
	case format == "jsonl", format != "csv" && env.JSON && feed:
		encoder.Format = export.JSONLines
	case format != "csv" && env.JSON:
		encoder.Format = export.JSONList
	case isTerminal(env.Stdout):
		encoder.Format = export.ScreenCSV
	}
	return &listing{env: env, encoder: encoder, name: "entries"}
}

// Write takes whole rows. Nothing is printed before its first call, so that a
// request that fails leaves no header behind.
func (l *listing) Write(rows []byte) (int, error) {
	size := len(rows)
	if !l.begun {
		l.begun, l.env.printed = true, true
		header := l.encoder.Header()
		switch {
		case l.encoder.Format == export.JSONList:
			header = `{"` + l.name + `":[`
		case header != "" && l.header != "":
			header = l.header
		case l.env.Stdout.hasHeader(header): // such as the file of a feed that has resumed
			header = ""
		}
		if _, err := io.WriteString(l.env.Stdout, header); err != nil {
			return 0, err
		}
	}
	if l.encoder.Format == export.JSONList && !l.listed && size > 0 {
		l.listed, rows = true, bytes.TrimPrefix(rows, []byte(","))
	}
	if _, err := l.env.Stdout.Write(rows); err != nil {
		return 0, err
	}
	return size, nil
}

// goOnTo ends the object's list, which has begun, and begins one of another name.
func (l *listing) goOnTo(name string) {
	if l.name != name && l.encoder.Format == export.JSONList {
		fmt.Fprintf(l.env.Stdout, `],%q:[`, name)
		l.name, l.listed = name, false
	}
}

// end completes the output, and gives the command's error. A JSON object also
// gets the fields of summary, or the error that cut it short.
func (l *listing) end(summary any, err error) error {
	if err != nil && !l.begun {
		return err
	}
	if _, err := l.Write(nil); err != nil {
		return err
	}
	if l.encoder.Format != export.JSONList {
		return err
	}
	if err != nil {
		summary = failure{Error: err.Error()}
	}
	fields, _ := json.Marshal(summary) // plain fields can't fail
	if _, err := fmt.Fprintf(l.env.Stdout, "],%s\n", fields[1:]); err != nil {
		return err
	}
	return err
}
