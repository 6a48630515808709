package network

import (
	"reflect"
	"strings"
	"testing"
)

func TestWhatTheLossOfABuildingDoes(t *testing.T) {
	for _, c := range []struct {
		layout string
		down   SlotSet
		want   Loss // of losing a
	}{
		{"abc", 0, LossSurvived},
		{"abc", 0b001, LossSurvived},
		{"abc", 0b010, LossStops},
		{"aabbc", 0, LossSurvived},
		{"aab", 0, LossLoses},
		{"abb", 0, LossSurvived},
		{"aaa", 0, LossLoses},
		{"aabb", 0, LossTakeover},
		{"ab", 0, LossTakeover},
		{"aabb", 0b0100, LossStops},
		{"aabc", 0, LossStops},
		{"aaabbb", 0, LossStops},
	} {
		o := Outpost{Replicas: InBuildings(strings.Split(c.layout, "")...)}
		if got := o.IfLost("a", o.Listed(), o.Listed()&^c.down); got != c.want {
			t.Errorf("%s with %b down: got %s, want %s", c.layout, c.down, got, c.want)
		}
	}
}

func TestEachBuildingHasItsReceiver(t *testing.T) {
	const file = "[[outpost]]\nname = 'mars'\nbuildings = ['b', 'a', 'c']\n"
	n, err := Parse([]byte(file + "receivers = {a = 'a:1', b = 'b:1'}"))
	if err != nil {
		t.Fatal(err)
	}
	text, _ := n.Marshal()
	if again, err := Parse(text); err != nil || !reflect.DeepEqual(again, n) {
		t.Fatalf("read back %+v, %v", again, err)
	}
	o := &n.Outposts[0]
	for to, want := range map[Destination]string{ToReceiverOf(0): "b:1", ToReceiverOf(1): "a:1", ToReceiverOf(2): "a:1", ToReceiver: "a:1"} {
		if got := o.AddressOf(to); got != want {
			t.Errorf("destination %d is at %s, not %s", to, got, want)
		}
	}
	if o.Replicas[1].Removed = true; o.AddressOf(ToReceiver) != "b:1" {
		t.Error("senders are sent to a building that has no replica left")
	}
	for _, bad := range []string{"receivers = {d = 'd:1'}", "receiver = 'r:1'\nreceivers = {a = 'a:1'}"} {
		if _, err := Parse([]byte(file + bad)); err == nil {
			t.Errorf("took %s", bad)
		}
	}
}
