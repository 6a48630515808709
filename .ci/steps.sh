# shellcheck shell=bash
# shellcheck disable=SC2154 # .ci/run sets work
# The steps of .ci/run.

lint() {
  go mod tidy -diff
  golangci-lint run --allow-parallel-runners ./...
  go vet -tags long ./...
  shellcheck .ci/run .ci/*.sh model/check scripts/*.sh
  # In a copy, since tests walk the tree meanwhile.
  cp -R internal/console "$work/console"
  (cd "$work/console/_lint" && npm ci --no-audit --no-fund && npm run -s check)
}

other_platforms() {
  for platform in linux/arm64 darwin/amd64 darwin/arm64; do
    GOOS=${platform%/*} GOARCH=${platform#*/} go build -o /dev/null ./cmd/meridian
  done
}

# The two packages of simulations are left out, since their own step runs all their tests.
plain_tests() {
  local packages
  packages=$(go list ./... | grep -vE '/internal/(lab/sim|link)$')
  # shellcheck disable=SC2086 # it is a list of words
  run_tests tests -tags slow $packages
}

# long_tests gives a pattern for the tests that only the tag "long" builds in a package. The others have run already.
long_tests() {
  grep -l '^//go:build long' "$1"/*_test.go | xargs sed -nE 's/^func ((Test|Fuzz)\w+)\(\w+ \*testing\.[TF]\).*/^\1$/p' | paste -sd '|'
}

# The tests of these packages wait for no real clock, so they can be raced on idle CPU.
untimed='/internal/(base/contacts|ledger|link/(erasure|policy)|sheet$|storage)'

race_timed() {
  go list ./... | grep -vE "$untimed|/internal/(lab/sim|link)$" | race race-timed -p 6
}

# A simulated network runs on one thread, so it can race only with another, on what a package keeps in
# globals. A few simulations side by side show that as well as all of them.
race_untimed() {
  local few='^Test(RandomFaults|RandomRestores|StoredReplicasOpen|OneSeedGivesOneRun|LeaderKillsDelayLittle|ARestoredOutpostGetsItsOwnStreamBack)$'
  local status=0
  go list ./... | grep -E "$untimed" | race race-untimed || status=1
  go list ./internal/lab/sim ./internal/link | race race-simulated -run "$few" || status=1
  return "$status"
}

# race runs the race detector on the packages that standard input names.
race() {
  local packages
  mapfile -t packages
  run_tests "$1" -race -short -tags slow "${@:2}" "${packages[@]}"
}

# Each package's long tests run beside the others', since they mostly wait.
real_processes() {
  local package jobs=() job status=0
  for package in $(grep -rl --include='*_test.go' '^//go:build long' . | xargs -n1 dirname | sort -u | grep -vE '/internal/(lab/sim|link)$'); do
    run_tests "long-${package//\//-}" -tags long -run "$(long_tests "$package")" "$package" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job" || status=1; done
  return "$status"
}
