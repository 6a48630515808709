#!/usr/bin/env bash
# Times three sheets of a million rows on one outpost with three replicas: payments, new accounts and their holders' tokens.
# Usage: scripts/time-sheets.sh PROGRAM PORT
set -euo pipefail
program=$(realpath "$1") rows=1000000 work=$(mktemp -d)
cd "$work"
trap '"$program" down >/dev/null; rm -rf "$work"' EXIT
printf '[[outpost]]\nname = "earth"\n' >network.toml
awk 'BEGIN { print "account,name,balance"; for (i = 1; i <= 60000; i++) printf "earth:%d,Holder %d,100000000.00\n", i, i }' >accounts.csv
# A few payers make most of the payments.
awk -v n=$rows 'BEGIN { print "reference,from,to,amount,memo"
  for (i = 1; i <= n; i++) printf "inv-%d,earth:%d,earth:%d,%.2f,Invoice %d\n", i, 60000 ^ rand(), 1 + rand() * 59999, 1 + rand() * 900, i }' >payments.csv
awk -v n=$rows 'BEGIN { print "account,name,balance"; for (i = 1; i <= n; i++) printf "earth:%d,Holder %x,%.2f\n", 100000 + i * 7919 % 60000011, rand() * 1e9, rand() * 500 }' >new.csv
"$program" up --detach --network network.toml --accounts accounts.csv --base-port "$2" >/dev/null
TIMEFORMAT='pay_s %R'
time "$program" pay --file payments.csv --run timed --runs-dir runs --results results.csv --json | cut -c1-150
TIMEFORMAT='open_s %R'
time "$program" account open --file new.csv --json
TIMEFORMAT='tokens_s %R'
time "$program" token issue --file new.csv --out tokens.csv --key timed --json
