# One silent name server, of two, turned payments away

**Found by** a model that tested real processes in a private network namespace. A model wrote this page.

**How it showed.** With the first of two name servers silent, each look-up took the resolver's 5 s. In 40 s, 45 of 138 probes of `/readyz` failed,
4 payments were turned away, and the lead moved.

**Cause.** Every TCP dial looked its name up afresh, inside a time limit of 2 s. So no new connection could be made, and replicas called each other unreachable.
Only the links remembered addresses.

## The fix

Package `base/hosts` takes over from the links' resolver, and Raft, forwarded calls, the Go client and S3 vaults all dial through it.
A look-up runs in the background and outlives the caller that began it. A dial's limit starts once there is an address.

| Choice | Why |
|---|---|
| A dial waits up to 50 ms for a look-up that has just begun, even if it remembers an address | Otherwise a name that was re-pointed while it lay idle, as an object store's often is, would cost a failed dial |
| A name that no longer resolves keeps its addresses | A second name server may deny a private name while the first is down. Certificates name the peer, so a stale address reaches no wrong replica |
| One memory for the process | A replica's Raft, API and link addresses share a name, so a call that is rarely forwarded still finds it |

A process that has just started still waits for its first look-up, so a command takes 5 s longer while the first name server is silent.

## Review

Another model ran two outposts against mock name servers. Names that were re-pointed, moved to IPv6, had a dead address or vanished all held, and links followed a re-pointed name within about 13 s (one local run). Three things broke:

| Fault | Now |
|---|---|
| If only the query for IPv4 failed, the answer had just an IPv6 address with no route. It replaced the good one, and payments and finality stopped. The links' old resolver had kept its address | An answer with no route replaces no address that has one |
| A route that came back was not noticed while the name server failed | Each look-up works the route out again, even if it fails |
| With the first name server silent, `status` called every replica unreachable, since its 2 s covered the look-up. Upkeep's probes had the same flaw | They first wait for each name's first look-up, for 6 s at most |

Names are never forgotten. They come only from network files and clients' settings, so they are few.
