package closing

import (
	"reflect"
	"testing"
)

func TestNoClosingIsAcceptedWhileATailAwaitsARuling(t *testing.T) {
	l := promised(mars)
	if move, _, err := l.Next(); err != nil || move == nil || move.Accept == nil {
		t.Fatalf("with nothing in doubt, the move is %+v, %v", move, err)
	}
	l.AwaitsRuling = true
	if move, wait, err := l.Next(); err != nil || move != nil || !reflect.DeepEqual(wait, waitFor(Unruled, mars)) {
		t.Fatalf("the move is %+v, and the wait %+v, %v", move, wait, err)
	}
}
