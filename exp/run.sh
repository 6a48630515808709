#!/bin/bash
C=$(cd $(dirname $0)/..; pwd); n=$(cat /tmp/xn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/xn
one() { printf '%s %s ' $(basename $1) $2; X=$2 $1 bench capacity --outposts 1 --batch 1 --payments 400000 $PORT 2>/dev/null | awk '/^accepted_per_s/{a=$2} /^verified/{v=$2} /^DIAG/{$1="";d=$0} END{print int(a/1000) "k", (v=="true"?"":"UNVERIFIED") d}'; }
hold() { printf '%s %s ' $(basename $1) $2; X=h,$2 $1 bench holders --tls --duration 1s $PORT 2>/dev/null | awk '/^ack_p99_reconn/{a=$2} /^reconnect_s/{r=$2} /^DIAG/{$1="";d=$0} /^LINE/{$1="";l=$0} END{print int(a), r "s" d " |" l}'; }
prof() { X=mutex $C/new bench capacity --outposts 1 --batch 1 --payments 600000 $PORT >/tmp/xo 2>&1 &
 sleep 2; D=$(grep -o '/[^ ]*meridian-[0-9]*' /tmp/xo | head -1); A=$(awk '/^LEADER/{print $2}' /tmp/xo)
 curl -s -H "Authorization: Bearer $(cat $D/admin/earth-1.token)" "http://$A/debug/pprof/$1?seconds=3" -o /tmp/xp; wait; shift
 go tool pprof -top "$@" $C/new /tmp/xp 2>/dev/null | awk 'f{n=$6; sub(/.*\//,"",n); print $1,$4,substr(n,1,32)} /flat%/{f=1}' | tr '\n' ';' | cut -c1-900; }
if [ $((n%2)) = 0 ]; then
 one $C/../start/rel -; one $C/old -; for v in - notrail noreq snogc cnogc fl4 lim; do one $C/new $v; done
 case $n in 0) prof mutex -cum -nodecount=60 -show 'meridian|runtime\._Lost|runtime\.(malloc|gc)' -hide 'func[0-9]|ServeHTTP';; 2) prof profile -nodecount=30;; 4) prof profile -cum -nodecount=40 -show 'runtime\.';; esac
else
 hold $C/../start/rel -; for v in - cnogc snogc cnogc,snogc hs4 lim; do hold $C/new $v; done
fi
