package service_test

import (
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service"
)

// A console outlives the replica that served it only if the others know the name that its browser sends.
func TestOriginsAreSpelledAsBrowsersSendThem(t *testing.T) {
	r := []network.Replica{
		{API: "m1.example.net:443"}, {API: "M2.Example.net:7443"}, {API: "m3.example.net:80"}, {API: "127.0.0.1:80"}, {API: "127.0.0.1:443"},
	}
	equal(t, "the origins", strings.Join(service.Origins(r), " "),
		"https://m1.example.net https://m2.example.net:7443 https://m3.example.net:80 http://127.0.0.1 http://127.0.0.1:443")
	r = []network.Replica{{API: "[FD00:0db8:0:0:0:0:0:1]:7400"}, {API: "[0::01]:80"}}
	equal(t, "the origins of IPv6", strings.Join(service.Origins(r), " "), "https://[fd00:db8::1]:7400 http://[::1]")
}
