// Package fieldtest helps tests to check that a hash covers every field of a struct.
package fieldtest

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"
)

// ChangeEach calls check with each number or flag of *v changed in turn.
func ChangeEach[T any](t *testing.T, v *T, except []string, check func(field string)) {
	var walk func(name string, f reflect.Value)
	walk = func(name string, f reflect.Value) {
		was := *v
		switch f = reflect.NewAt(f.Type(), unsafe.Pointer(f.UnsafeAddr())).Elem(); {
		case slices.Contains(except, name):
			return
		case f.Kind() == reflect.Struct:
			for i := range f.NumField() {
				walk(name+"."+f.Type().Field(i).Name, f.Field(i))
			}
			return
		case f.CanInt():
			f.SetInt(f.Int() + 1)
		case f.CanUint():
			f.SetUint(f.Uint() + 1)
		case f.Kind() == reflect.Bool:
			f.SetBool(!f.Bool())
		default:
			t.Fatalf("the digest must cover %s, and this test must change it", name)
		}
		check(name)
		*v = was
	}
	walk("", reflect.ValueOf(v).Elem())
}
