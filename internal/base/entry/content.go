package entry

import "fmt"

// MotionOf reads the memo of a stream's entry of the kind Roster. It fails unless that is a motion which the stream's outpost may make.
func MotionOf(stream Outpost, memo string) (Motion, error) {
	m, ok := ParseMotion(memo)
	if own := m.Act == Leave || m.Act == WindUp || m.Act == Last; !ok || own != (m.Of == stream) {
		return Motion{}, fmt.Errorf("the change of the roster %q", memo)
	}
	return m, nil
}

// CheckFirstMemo fails if the first entry is of a kind whose memo has a fixed form, and its memo has another. The error names what was found.
func (p Packed) CheckFirstMemo() (err error) {
	h := p.First()
	if !h.Kind().OfOutpost() {
		return nil
	}
	switch memo := p[:h.Size()].Unpack(nil)[0].Memo; h.Kind() {
	case Roster:
		_, err = MotionOf(h.Stream(), memo)
	case Assign:
		_, err = ParseAssignment(memo)
	case DayClose:
		_, err = ParseBooking(memo)
	case Choice:
		if memo != OnArrival && memo != OnceFinal {
			err = fmt.Errorf("the choice of credit %q", memo)
		}
	}
	return err
}
