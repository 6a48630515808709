package cli

import (
	"io"
	"strings"
	"testing"
)

func TestCommandsWithAFoldersRightsRefuseATokenFlag(t *testing.T) {
	t.Setenv("MERIDIAN_DIR", t.TempDir())
	t.Setenv("MERIDIAN_TOKEN_FILE", "shop.token")
	for _, line := range []string{"outpost list", "keys rotate mars", "replica restart mars", "replica replace mars/1", "fault kill mars", "backup create monday", "down"} {
		for flag, want := range map[string]int{"--token-file shop.token": exitUsage, "": exitFailed} { // there is no network
			var said strings.Builder
			code := Run(t.Context(), strings.Fields(line+" "+flag), strings.NewReader(""), io.Discard, &said)
			if code != want || strings.Contains(said.String(), "leave out --token-file") != (flag != "") {
				t.Errorf("%s %s exited with %d and said %q", line, flag, code, said.String())
			}
		}
	}
}
