package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
)

// release is set by the linker in a release archive.
var release string

// version is the release, or else what Go recorded of the source.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
}

// commit is the one that Go recorded as it built the program, or "" if the source was in no repository.
func commit() (hash string, modified bool) {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "vcs.revision":
				hash = setting.Value
			case "vcs.modified":
				modified = setting.Value == "true"
			}
		}
	}
	return hash, modified
}

type versionCommand struct{}

func (versionCommand) Run(env *Env) error {
	hash, modified := commit()
	result := struct {
		Version  string `json:"version"`
		Commit   string `json:"commit"`
		Modified bool   `json:"modified"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
	}{version(), hash, modified, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	return env.Print(result, func(w io.Writer) {
		source := "commit " + cmp.Or(hash, "not recorded")
		if modified {
			source += " with changes"
		}
		fmt.Fprintf(w, "meridian %s (%s, %s, %s)\n", result.Version, source, result.Go, result.Platform)
	})
}
