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

# long_tests gives a pattern for the tests that only the tag "long" builds in a package. The others have run already.
long_tests() {
  grep -l '^//go:build long' "$1"/*_test.go | xargs sed -nE 's/^func ((Test|Fuzz)\w+)\(\w+ \*testing\.[TF]\).*/^\1$/p' | paste -sd '|'
}

# The tag gives the simulator's random tests 300 seeds each, and turns on the tests that call longtest.Only.
# So the two packages of simulations run whole.
#
# Each of the simulator's tests gets a process of its own. One process for all of them has a heap of 30 GiB,
# and takes half as much CPU again. The tests with many seeds start first, and the longest get ten threads in place of four.
simulations() {
  local longest='^Test(RandomRestores|SickMachines|LopsidedNetworks|RandomCoversUnderLeads)$' long='Random|Missed|Sick|Lopsided|Failing|Rough' status=0
  cd internal/lab/sim || return
  go test -c -tags long -o "$work/sim.test"
  "$work/sim.test" -test.list '^Test' >"$work/sim.tests"
  # shellcheck disable=SC2016 # the inner shell expands it
  awk -v longest="$longest" -v long="$long" '{ print ($0 ~ longest ? "1 10" : $0 ~ long ? "2 4" : "3 4"), $0 }' "$work/sim.tests" | sort | cut -d' ' -f2- |
    xargs -n2 -P $((($(nproc) * 3 + 7) / 8)) bash -c '
      export GOMAXPROCS=$1 GOMEMLIMIT=$(($1 + 1))GiB
      go tool test2json -t -p internal/lab/sim "$0/sim.test" -test.v=test2json -test.timeout 60m -test.run "^$2\$" >"$0/simulation-$2.json"' "$work" || status=1
  gotestsum --format none --hide-summary skipped --raw-command -- cat "$work"/simulation-*.json || status=1
  return "$status"
}

link_simulations() {
  # The full-size experiments give figures for the journal, and take hours.
  local full='^TestFull(Advices|Repair|Conjunction|Steady|Flap|Outage|Drift|Slow|Contacts|DailyPasses|Trouble)$|^TestFullHealthy$/^shrink=1$'
  run_tests links -tags long -skip "$full" ./internal/link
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
  run_tests "$1" -race -short "${@:2}" "${packages[@]}"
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
