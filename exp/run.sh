#!/bin/bash
C=$(cd $(dirname $0)/..; pwd); n=$(cat /tmp/xn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/xn
one() { printf '%s %s ' $(basename $1) $2; X=$2 $1 bench capacity --outposts 1 --batch 1 --payments 400000 $PORT 2>/dev/null | awk '/^accepted_per_s/{a=$2} /^verified/{v=$2} /^DIAG/{$1="";d=$0} END{print int(a/1000) "k", (v=="true"?"":"UNVERIFIED") d}'; }
hold() { printf '%s %s ' $(basename $1) $2; X=h,$2 $1 bench holders --tls --duration 1s $PORT 2>/dev/null | awk '/^ack_p99_reconn/{a=$2} /^reconnect_s/{r=$2} /^DIAG/{$1="";d=$0} /^LINE/{$1="";l=$0} END{print int(a), r "s" d " |" l}'; }
steady() { printf 'steady %s %s ' $(basename $1) $2; ( TIMEFORMAT='%U+%S'; X=$2 $1 bench steady --duration 6s 2>/dev/null | awk '/^(ack_p50_ms|ack_p99_ms|finality_excess_p99_s|verified) /{printf "%s ", $2}' ); echo; }
full() { printf 'holders %s ' $(basename $1); $1 bench holders --tls --duration 4s 2>/dev/null | awk '/^(ack_p99|news_p99|max_rss|verified|reconnect_s)/{printf "%s=%s ", $1, $2}'; echo; }
if [ $((n%2)) = 0 ]; then
 one $C/../start/rel -; for v in - req req,fill notrail c3 c4 c8 fl4 c4,notrail; do one $C/new $v; done
else
 full $C/new; steady $C/../start/rel -; steady $C/new -; steady $C/new c4
fi
