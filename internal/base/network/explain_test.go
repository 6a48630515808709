package network

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func TestAValueOfTheWrongKindIsExplained(t *testing.T) {
	for text, want := range map[string]string{
		`speed = "60x"`:                                 "line 1: speed must be a number without quotes",
		`version = "1"`:                                 "line 1: version must be a whole number",
		`genesis = "2027"`:                              "line 1: genesis must be a time such as",
		`outpost = ["mars"]`:                            "line 1: outpost must be a table that starts with [[outpost]]",
		"[[outpost]]\nreplicas = '3'":                   "line 2: outpost.replicas must be a whole number",
		"[[outpost]]\n[[outpost.replicas]]":             "line 2: outpost.replicas must be a whole number without quotes, such as 3; addresses go under",
		"[[outpost]]\n[[outpost.replica]]\nlink = 7400": "line 3: outpost.replica.link must be a host and port",
		"[[link]]\nbetween = 'mars'":                    "line 2: link.between must be a list of two names",
		"[[emulator]]":                                  "line 1: emulator must be a table that starts with [emulator]",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

// Every key of the file is tried with every kind of value.
func TestNoErrorNamesAGoType(t *testing.T) {
	jargon := regexp.MustCompile(`struct|network\.|float64|\bint\b|\[\]|2006|toml:|wrong kind`)
	for header, table := range map[string]reflect.Type{
		"": reflect.TypeFor[networkFile](), "[emulator]": reflect.TypeFor[emulatorFile](), "[[link]]": reflect.TypeFor[linkFile](),
		"[[outpost]]": reflect.TypeFor[outpostFile](), "[[outpost]]\n[[outpost.replica]]": reflect.TypeFor[replicaFile](),
	} {
		for field := range table.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			for _, value := range []string{`= "x"`, "= 5", "= 1.5", "= true", "= [1]", `= ["x"]`, "= {}", "= [{}]", "= 2027-01-01", ".x = 1"} {
				text := fmt.Sprintf("%s\n%s %s", header, key, value)
				if _, err := Parse([]byte(text)); err != nil && jargon.MatchString(err.Error()) {
					t.Errorf("%q gave %v", text, err)
				}
			}
		}
	}
}
