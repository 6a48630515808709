# shellcheck shell=bash
# shellcheck disable=SC2154 # the caller sets work
# The step that runs the simulator's and the links' tests.

# The tag gives the simulator's random tests 300 seeds each, and turns on the tests that call longtest.Only.
# So the two packages of simulations run whole.
#
# They run from one queue, as many small processes. Threads that share a heap stop for each other at every
# collection, which is dear when they get only idle CPU. journal/ci.md has the figures.
# If there are arguments, the first is a pattern that picks jobs, and the rest are flags for the tests.
simulations() {
  local status=0
  go test -c -tags long -o "$work/" ./internal/lab/sim ./internal/link
  simulation_jobs | grep -E "${1-.}" >"$work/jobs"
  export -f simulate
  nl "$work/jobs" | work=$work flags="${*:2}" xargs -n4 -P "$(nproc)" bash -c 'simulate "$@"' - || status=1
  gotestsum --format none --hide-summary skipped --raw-command -- cat "$work"/simulation-*.json || status=1
  echo "The tests that took the most CPU, in seconds:"
  awk '{ cpu[$1] += $2 + $3; cpu["all"] += $2 + $3 } END { for (test in cpu) printf "%7d %s\n", cpu[test], test }' "$work"/simulation-*.cpu | sort -rn | sed -n 1,30p
  return "$status"
}

# simulation_jobs gives a line for each process: a package, a test, and a pattern for its subtests.
# A test of many seeds is split by the last character of its subtests' names, so each is in exactly one job.
# The tests that can't be split go first, and the smallest parts last, so that every core is busy to the end.
simulation_jobs() {
  local largest='^Test(SickMachines|LopsidedNetworks|Random(Restores|Backlogs|RestoresBehindBacklogs))$'
  local large='^Test(RandomFaults|RoughMachines|FailingDisks|FailingVaults|MissedDatagrams)$'
  local small='^Test(Random.*|RestoreAtRandom|ChangingKeys|ChangingReplicas|FaultsBetweenReplicas|AWellMajorityServes)$'
  "$work/link.test" -test.list '^(Test|Fuzz|Example)' | awk '{ print "internal/link", $0, "all" }'
  "$work/sim.test" -test.list '^(Test|Fuzz|Example)' | awk -v largest="$largest" -v large="$large" -v small="$small" '
    { turn = $0 ~ largest ? 2 : $0 ~ large ? 3 : $0 ~ small ? 4 : 1 }
    turn == 1 { print turn, 0, "internal/lab/sim", $0, "all"; next }
    { for (last = -1; last < 10; last++) print turn, last + 1, "internal/lab/sim", $0, (last < 0 ? "[^0-9]" : last) "$" }' |
    sort -s -k1,1n -k2,2n | cut -d' ' -f3-
}

# simulate runs one numbered job. A part of a split test gets one thread.
simulate() {
  local record=$work/simulation-$1 package=$2 pattern="^$3\$" TIMEFORMAT="$3 %U %S"
  # The full-size experiments give figures for the journal, and take hours.
  local full='^TestFull(Advices|Repair|Conjunction|Steady|Flap|Outage|Drift|Slow|Contacts|DailyPasses|Trouble|Parcels|Healthy)$'
  export GOMAXPROCS=4 GOMEMLIMIT=5GiB
  if [[ $4 != all ]]; then
    pattern+=/$4 GOMAXPROCS=1 GOMEMLIMIT=2560MiB
  fi
  cd "$package" || return
  # shellcheck disable=SC2086 # flags is a list of words
  { time go tool test2json -t -p "$package" "$work/${package##*/}.test" -test.v=test2json -test.timeout 60m \
    -test.run "$pattern" -test.skip "$full" $flags >"$record.json"; } 2>"$record.cpu" || { echo "failed: $package $pattern" && return 1; }
}
