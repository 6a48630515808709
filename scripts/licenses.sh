#!/usr/bin/env bash
# Copies the licence notices of everything that is linked into meridian, Go included.
#
#   scripts/licenses.sh OUT
#
# Run it from the root of the checkout, with the GOOS and GOARCH of the build. The go tool
# lists the linked packages, and each module's notices go to OUT/<module path>.
set -euo pipefail
shopt -s nullglob nocaseglob

out=${1:?usage: $0 OUT}

# The format gives three lines for each package: its module's path, its module's folder and its own folder.
format='{{if .Standard}}go
{{.Root}}
{{.Dir}}{{else if not .Module.Main}}{{.Module.Path}}
{{.Module.Dir}}
{{.Dir}}{{end}}'

go list -deps -f "$format" ./cmd/meridian | while read -r module && read -r root && read -r dir; do
  # Code that a module took from elsewhere has its own notice, in a folder between the package and the root.
  while [[ $dir == "$root"* ]]; do
    for notice in "$dir"/{licen[cs]e,copying,notice,patents,authors}*; do
      copy=$out/$module${notice#"$root"}
      if [[ -f $notice && $notice != *.go && ! -e $copy ]]; then
        mkdir -p "${copy%/*}"
        install -m 644 "$notice" "$copy"
      fi
    done
    dir=${dir%/*}
  done
  licenses=("$out/$module"/{licen[cs]e,copying}*)
  if ((${#licenses[@]} == 0)); then
    echo "$module has no licence file in $root, so it can't be shipped" >&2
    exit 1
  fi
done
