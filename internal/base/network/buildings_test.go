package network

import (
	"reflect"
	"strings"
	"testing"
)

func TestBuildingsAreReadAndWritten(t *testing.T) {
	n, err := Parse([]byte("[[outpost]]\nname = 'mars'\nbuildings = ['a', 'a', 'b', 'b']"))
	if err != nil {
		t.Fatal(err)
	}
	if o := n.Outposts[0]; !reflect.DeepEqual(o.Buildings(), []string{"a", "b"}) || o.In("a") != 0b0011 || o.In("b") != 0b1100 || o.In("") != 0 {
		t.Fatalf("read %+v", o.Replicas)
	}
	text, err := n.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if again, err := Parse(text); err != nil || !reflect.DeepEqual(again, n) {
		t.Fatalf("read back %+v, %v", again, err)
	}
}

func TestBadBuildingsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"buildings = ['a', 'a']":                          "spread them",
		"buildings = []":                                  "1 to 7",
		"buildings = ['a', '', 'b']":                      "every replica",
		"buildings = ['a', 'North Hall', 'b']":            "lower-case",
		"buildings = ['a', 'b', 'c']\nreplicas = 5":       "replicas is 5",
		"buildings = ['a']\nreplica = [{building = 'a'}]": "not both",
	} {
		if _, err := Parse([]byte("[[outpost]]\nname = 'mars'\n" + text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
