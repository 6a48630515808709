package parcel

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

func TestOnlySoundParcelsAreRead(t *testing.T) {
	sound := Parcel{Route{3, 1}, 77, entry.Range{First: 5, Last: 1 << 40}, []byte("body")}
	r := &wire.Reader{Rest: sound.Append(nil)}
	if got := Read(r); r.Close() != nil || !reflect.DeepEqual(got, sound) {
		t.Errorf("read %+v, %v", got, r.Err())
	}
	for name, spoil := range map[string]func(*Parcel){
		"for its own home": func(p *Parcel) { p.To = p.Stream },
		"from number 0":    func(p *Parcel) { p.First = 0 },
		"backwards":        func(p *Parcel) { p.Last = p.First - 1 },
		"too large":        func(p *Parcel) { p.Body = make([]byte, MaxBody+1) },
	} {
		p := sound
		spoil(&p)
		r := &wire.Reader{Rest: p.Append(nil)}
		if Read(r); r.Err() == nil {
			t.Errorf("a parcel %s was read", name)
		}
	}
}
