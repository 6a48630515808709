package literal

import (
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func TestHPACKReadsEveryNameAndLength(t *testing.T) {
	names := strings.Fields(":authority :method :path :scheme :status Accept-Encoding Authorization Content-Length Content-Type Date Meridian-Leader")
	for _, name := range append(names, strings.Repeat("Z", 127)) {
		for _, length := range []int{0, 1, 126, 127, 128, 254, 255, 256, 20_000} {
			want := hpack.HeaderField{Name: strings.ToLower(name), Value: strings.Repeat("V", length), Sensitive: true}
			if got, err := hpack.NewDecoder(0, nil).DecodeFull(Append(nil, name, want.Value)); err != nil || len(got) != 1 || got[0] != want {
				t.Errorf("%s with %d bytes was read as %.80v, with the error %v", name, length, got, err)
			}
		}
	}
}
