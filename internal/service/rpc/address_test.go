package rpc

import (
	"strings"
	"testing"
)

func TestAddressForms(t *testing.T) {
	for text, want := range map[string]Endpoint{
		"127.0.0.1:7400":             {"127.0.0.1:7400", false, ""},
		" localhost:7400/ ":          {"localhost:7400", false, ""},
		"http://[::1]:7400/":         {"[::1]:7400", false, ""},
		"http://localhost":           {"localhost:80", false, ""},
		"https://127.0.0.1:7400":     {"127.0.0.1:7400", true, ""},
		"HTTPS://localhost":          {"localhost:443", true, ""},
		"https://[::1]":              {"[::1]:443", true, ""},
		"m1.example.net:7400":        {"m1.example.net:7400", true, ""},
		"http://m1.example.net:7400": {"m1.example.net:7400", true, ""},
		"https://example.net/a b/c/": {"example.net:443", true, "/a%20b/c"},
	} {
		if got, err := ParseEndpoint(text); got != want || err != nil {
			t.Errorf("%q gave %+v, %v, want %+v", text, got, err, want)
		}
	}
	for _, text := range []string{
		"", ":7400", "example.net", "::1:7400", "example.net:0", "example.net:70000", "example.net:https", "https://", "http://example.net",
		"grpc://example.net:7400", "https://me:SECRET@example.net", "https://example.net/console/#token=SECRET", "example.net:1\r\nX: SECRET",
	} {
		if got, err := ParseEndpoint(text); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}
