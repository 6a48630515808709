#!/bin/bash
# A throwaway: each call runs the next variant.
n=$(cat /tmp/diag.n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/diag.n
[ $n = 0 ] && date +%s > /tmp/diag.t
variants=("X_OLD=1" "X_NEW=1" "X_PROCS=12 X_HELPERS=2 X_NICE=10" "X_PROCS=12 X_HELPERS=2" "X_PROCS=12 X_HELPERS=4 X_NICE=10")
W=${W:-/tmp/w}; mkdir -p $W
if [ $n -ge ${#variants[@]} ] || [ $(( $(date +%s) - $(cat /tmp/diag.t) )) -gt 810 ]; then
  lscpu | grep -E "Model name|Thread"; cat /proc/self/autogroup
  go tool pprof -top ./meridian $W/1-mars.prof 2>/dev/null | sed 's/meridian.example.meridian.internal.//; s,.*/,&,' | awk 'NR>7{n=split($6,a,"/"); print $1, substr(a[n],1,34)}' | head -55
  exit 0
fi
export X_DIR=$W/net; rm -rf $X_DIR
env ${variants[$n]} timeout 400 ./meridian bench conjunction --dir $X_DIR --base-port 12000 --seed 1 ${ARGS:---payments 100000000} >$W/out 2>$W/err &
bench=$!
until grep -q "return with" $W/err || ! kill -0 $bench; do sleep 0.2; done
cpu() { for d in $X_DIR/{earth-1,earth-2,luna,mars,ceres}-[123] $X_DIR/emulator; do awk '{print $14+$15}' /proc/$(pgrep -f "dir $d --run" | head -1)/stat; done; awk '{print $14+$15}' /proc/$(pgrep -P $bench | head -1)/stat; }
window() { # name first-port
  cpu > $W/a; for i in 0 1 2; do curl -s -H "Authorization: Bearer $(cat $X_DIR/admin/$1.token)" "http://127.0.0.1:$(($2+i))/debug/pprof/profile?seconds=6" -o $W/$1.$i & done; sleep 6; cpu > $W/b
  echo "$1 phase cores:" $(paste $W/a $W/b | awk '{printf "%.1f ", ($2-$1)/600}') >> $W/more; sleep 1
  cp $(ls -S $W/$1.? | head -1) $W/$n-$1.prof
}
: > $W/more
sleep 27; window earth-1 12000; sleep 14; window mars 12009
wait $bench
for o in earth-1 mars; do go tool pprof -tags ./meridian $W/$n-$o.prof 2>/dev/null | awk 'NR==1{printf "%s of %s: ",$3,$5} NR>1&&NR<11{printf "%s %s ",$NF,$1}'; echo; done >> $W/more
echo "${variants[$n]} $(tail -1 $W/err | cut -c1-60)"; cat $W/out; cut -c1-200 $W/more; rm -rf $X_DIR
