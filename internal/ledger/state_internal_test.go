package ledger

import (
	"cmp"
	"reflect"
	"strings"
	"testing"
)

// encoding/json leaves out a field whose name another has, without a word. Snapshots would then lose it.
func TestNoFieldOfTheSmallStateHidesAnother(t *testing.T) {
	seen := map[string]bool{}
	var walk func(reflect.Type)
	walk = func(part reflect.Type) {
		for field := range part.Fields() {
			tag, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			switch name := strings.ToLower(cmp.Or(tag, field.Name)); {
			case field.Anonymous && tag == "":
				walk(field.Type)
			case !field.IsExported() || tag == "-":
			case seen[name]:
				t.Errorf("%v.%s has the name of another field", part, field.Name)
			default:
				seen[name] = true
			}
		}
	}
	walk(reflect.TypeFor[smallState]())
}
