package network

import (
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const (
	anAddress   = `a host and port in quotes, such as "m1.example.net:7400"`
	aDuration   = `a duration in quotes, such as "1.3s" or "22m"`
	aName       = `an outpost's name in quotes, such as "mars"`
	aPercentage = `a percentage in quotes, such as "2%"`
)

// forms says how each key of the network file is written.
var forms = map[string]string{
	"version":   "a whole number without quotes",
	"format":    "a whole number without quotes",
	"id":        "text in quotes",
	"currency":  `a code in quotes, such as "EUR"`,
	"speed":     "a number without quotes, such as 60",
	"genesis":   "a time such as 2027-01-01T00:00:00Z",
	"emulator":  "a table that starts with [emulator]",
	"outpost":   "a table that starts with [[outpost]]",
	"replica":   "a table that starts with [[outpost.replica]]",
	"link":      "a table that starts with [[link]]",
	"replicas":  "a whole number without quotes, such as 3; addresses go under [[outpost.replica]]",
	"between":   `a list of two names, such as ["earth", "mars"]`,
	"rate":      `a rate in quotes, such as "2 Mbit/s"`,
	"day_close": `a time of day in quotes, such as "17:00"`,
	"burst":     "a number without quotes, such as 4",
	"mtu":       "a number of bytes without quotes, such as 1280",

	"control": anAddress, "api": anAddress, "raft": anAddress, "via": anAddress, "receiver": anAddress, "outpost.replica.link": anAddress,
	"lead": aDuration, "delay": aDuration, "jitter": aDuration,
	"name": aName, "from": aName, "to": aName,
	"loss": aPercentage, "reorder": aPercentage, "repeat": aPercentage, "corrupt": aPercentage,
}

// explain rewords an error of the TOML decoder, which names Go types, in terms of the network
// file.
func explain(err error) error {
	if missing, ok := errors.AsType[*toml.StrictMissingError](err); ok && len(missing.Errors) > 0 {
		first := missing.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(first.Key(), "."))
	}
	text, where := strings.TrimPrefix(err.Error(), "toml: "), ""
	var key toml.Key
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		where, key = fmt.Sprintf("line %d: ", line), bad.Key()
	}
	switch {
	case strings.HasPrefix(text, "parsing time"):
		text = mustBe(toml.Key{"genesis"})
	case strings.HasPrefix(text, "cannot decode"), strings.HasPrefix(text, "cannot store"):
		text = mustBe(key)
	}
	return errors.New(where + text)
}

// mustBe says how a key's value must be written, using the longest prefix of the key that
// forms lists.
func mustBe(key toml.Key) string {
	for ; len(key) > 0; key = key[:len(key)-1] {
		for _, name := range []string{strings.Join(key, "."), key[len(key)-1]} {
			if form, known := forms[name]; known {
				return fmt.Sprintf("%s must be %s", strings.Join(key, "."), form)
			}
		}
	}
	return "the value is of the wrong kind"
}
