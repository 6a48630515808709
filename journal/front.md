# Holders that wait for next to nothing

A model wrote this, and made the measurements. A figure is one run on a busy 32-core host, unless it says that the machine was quiet.

## The problem

A replica held 3,200 waiting holders, or 1,900 with TLS and HTTP/2, and earth-1 has 21,000. Each took [38 to 72 KiB](gate.md#lanes), nearly all of it net/http's:
two or three goroutines with grown stacks, and buffers that stay with a connection. Each feed also polled the ledger.

## The server

| Option | Why not, or why |
|---|---|
| Hijack a waiting connection from net/http | Not built. HTTP/2 can't be hijacked, and browsers and gRPC use it |
| fasthttp, or an event loop such as gnet | Not built. They don't serve HTTP/2, so there would be two servers, and the dear one would stay |
| Offer browsers only HTTP/1.1 | Not built. gRPC's holders would still take 70 KiB |
| Our own connection loops, around `http.ReadRequest`, x/net's `Framer` and HPACK, and crypto/tls | Chosen. Connect still speaks the three protocols, through `http.Handler` |

gate.md turned the last one down as too much to get wrong. But its own answer already followed every frame, rewrote headers, and counted net/http's deadlines to guess its state.
Commit e4601c91 is the last with that design.

- **A quiet connection** is a fresh goroutine that reads one byte. It has no buffer.
- **A waiting call has no goroutine.** Its handler returns, and runs again from the top when it is woken. So it passes admission again, and needs no second path for tokens or protocols.
- **HPACK's table has size 0,** so any connection can borrow any framer. It costs HTTP/2 about 400 bytes a request, as in HTTP/1.
- **A wait for a caller that no slot pays for makes a laggard:** a handshake, half a header, an unread refusal. There are 768, and a new one displaces the oldest. That one rule replaces the strangers' sizes.
- **Windows bound no memory.** A connection is not read while its bodies have no room, so a request gets 8 MiB of window once its handler reads on. Node's batch of 1.5 MB, through a proxy with a round trip of 600 ms, took 1.4 s. The floor is 1.2, and the fourth release took 7.3.

| KiB of heap and stacks for each of 4,000 holders | HTTP/1 | With TLS | HTTP/2 | With TLS |
|---|---|---|---|---|
| net/http, from gate.md | 38 to 44 | 47 to 49 | 57 | 69 to 72 |
| Now | 6.9 | 13.0 | 8.0 | 13.8 |
| Counted as | 13 | 20 | 13 | 20 |
| Held of 11,000, with 20,000 open files | 10,657 | 10,298 | 10,657 | 10,298 |
| The replica's peak with those, MiB | 249 | 357 | 287 | 392 |

With every other flood beside a full house, the peak was 446 MiB, and 440 with TLS. With 4 GiB, 100,000 feeds on 25 connections peaked at 520 MiB.
Our machines allow a process 20,000 open files, so 100,000 connections were only counted, in a unit test.

## The index

`money.Accounts.change` tells `base/watch` of each account that a command touches. With no watch that is one atomic load, and most other changes pass a filter with no lock.
The history, and a look-up that has found nothing yet, have no account to wait for. Any command wakes them, so they are rationed by token.
Woken reads run 64 at a time, with tokens in turn.

## Results

`bench holders --duration 5s` on a quiet 32-core machine, three runs each, at ff6c89bd. There all 10,000 reconnected at one instant, from the payers' own process.

| p99 in ms | Plain | TLS |
|---|---|---|
| Payments, with no holders | 4.2, 4.1, 3.7 | 4.1, 4.1, 4.2 |
| Payments, with 10,000 at the leader | 5.0, 5.1, 4.7 | 6.0, 5.1, 7.8 |
| News, from when the payment was due, at a follower | 10.5, 9.1, 8.8 | 8.7, 9.1, 9.5 |
| Payments while all reconnect | 88, 80, 80 | **276, 134, 132** |

With no payments, the leader with 10,000 holders used 0.14 to 0.16 of a core, which includes the benchmark's probes. Those runs had no figure without holders.
The benchmark has since spread the reconnections over half a second, and the replica grows its table of files beforehand. Neither was timed.

Six gateways with 4,000 payments in progress each had none of 48,000 refused, where 2% to 22% had been.

curl, grpcurl, Node's http2 and the console in Chromium worked, without TLS. Node's 6,000 payments at once, at a follower, had 1,804 refused: a token's share is about 4,000.
Fuzzing failed once in 21 s, at the lowest priority. Its message was not kept, its input passes, and 60 s more found nothing.
h2spec passed 130 of 145 cases, and skipped one. The other 14 send illegal input. Mostly the server ignores it, as with a frame for a closed stream, or has answered first, where h2spec wants an error.

## What failed

- **Dropping HPACK's table at the caller's acknowledgement.** Our own flood acknowledges settings that it hasn't read. Now the table stays until the caller empties it, and a large one is counted.
- **Waking every stream at a window update.** With 4,000 answers behind a window of 64 KiB, the bursts took over 35 s. With each stream waking the next they took 2 to 7.
- **A gateway's calls that wait in line for a slot.** On paper they deadlock: the calls that have the slots wait for a window update, which is behind the unread calls. After one has waited in vain, the token's others are refused at once.
- **A gRPC-Web stream that ended after a wait had no trailers.** Connect thought that nothing had been sent, and put them among the headers. It was on main for 13 minutes.
- **The Go client undid it all.** A held call asked every replica who leads twice a second, on three more connections, and all waited at the leader. It now stops asking in a crowd. The price is that it then leaves a paused replica after 25 s, not after one or two.
- **A payment that had begun to dial** waited behind the crowd's handshakes, although its client had freed a connection. It now takes that one. On 4 starved cores the p99 only fell from 5.9 s to 4.4.

## What was not reached

**The bounds add up to 1,829 MiB, not 512.** Callers are 616 of that, and are now counted truly, but for crypto/tls's and HPACK's worst cases, which come from reading their source.
The other parts are 1,213 with no caller at all, so no gate can mend the sum. It needs one budget that the links, Raft and the store take from before they allocate.

**Single payments were not timed on a quiet machine.** In a profile of a saturated leader, system calls are 20%, `ReadRequest` 7%, Connect about 14% and admission 8%. The next step is to call `connect.Server` without its HTTP layer.

**Three times the p99 beside a careless token is not shown.** `BenchmarkCarelessToken` ran once, on 4 busy cores that the careless client shared, where the p99 alone ranged from 7 to 176 ms.
No call failed, but four habits of the eight that we read missed. Beside idle feeds the p99 went from 7.9 to 82 ms for a holder's, and from 7.1 to 62 for a gateway's. Beside a gateway's balances it went from 8 to 375. It needs a quiet machine.

**The code grew.** Admission has about 2,500 lines, with the lobby, and `front` 2,050. The aim was 950. Pacing and yielding stay, since [the plain design lost](shares.md#a-plain-design-which-lost).

## A second model's tests

**Three faults were found and fixed.**

- An HTTP/2 call with no slot could wait for its body without being a laggard, since its socket was between two frames. Health checks need no token, so every connection could keep a call that nothing counted.
- About 700 connections that each finished a slow header within a second kept the oldest laggard young, so no new connection was accepted. Each is now held for at most 11 ms. Such a flood still slows new connections to 90 a second.
- `OPTIONS *` got 400, and `HEAD` had no length or type.

**What held,** with and without TLS: curl in each version of HTTP, with chunks, `Expect` and gzip; pipelining; grpcurl; Chromium; and grpcio, with 1,000 calls at once on a new connection.
Over plain HTTP/2, curl 7.88 once reported a stream error in place of a 401 for a large upload. With TLS none of 60 failed, against 17 at the fourth release.

From Node, 40 feeds heard each of 1,693 payments as final exactly once. A fifth were dated, and leaders were killed, wiped, cut off, paused and stopped.
Waits for each state ended on time, with dated releases and credit on arrival too. Restores and advices were not tried.

**The careless token.** These are others' payment p99 in ms, alone and then beside it. The versions took turns on 4 cores of a busy host, which the careless client shared.
The data was in memory, since on the shared disk the p99 alone reached 2.9 s. In one run on that disk, beside other tests and a gateway's balances, 63 calls failed and the p99 was 10 s.

| Habit | 6cd1a65 | 610c8efa |
|---|---|---|
| A gateway's balances | 4.9/21, 3.1/12 | 5.0/46, 4.5/8.5 |
| A holder's idle feeds | 3.4/36 | 3.9/10 |
| A gateway's idle feeds | 5.1/566, 4.0/95 | 4.7/**1,248**, 3.1/**385** |

Other tests ran on those cores during the first of each two. Only a gateway's idle feeds were worse both times, and there both versions miss the target.

A profile put 29% of the leader's time in `MentionsAmong`: each new feed copied all of its account's entries in the stream's tail, and then dropped them.
Our first guess, that empty ranges were searched, was wrong. The search now starts at the range's first entry. In three more turns, the p99 was then 4.2/6.5, 4.3/5.5 and 4.2/10.8,
against 4.5/98, 4.0/76 and 4.8/52 at 6cd1a65. A gateway's balances still need a quiet machine.

## Conformance, and two failures explained

A third model wrote this section. [one-budget.md](one-budget.md) replaces the sum above.

**h2spec passes 143 of 145,** with `-o 15` and a handler that reads its request. With `-o 1` it passes 142, where it passed 133. The server had ignored data and headers that follow the end of a request, an earlier stream's number, and a stream that depends on itself.
It still ignores what may have crossed its own reset, for which it keeps one number: the newest stream that it has reset.

| Case that still fails | Why |
|---|---|
| An invalid preface | The port serves HTTP/1 too, so it answers 400 before it closes |
| A table of headers above the stated size | We built the refusal. Two other cases then failed, since h2spec itself ignores a stated size of 0. The table is bounded at 4 KiB and counted, so it is allowed |

**The fuzzing failure was most likely starvation.** Go's fuzzer fails an input that takes 10 s, and that run had the lowest priority on a crowded host. We stopped the workers for 11 s, and got the same signs:
a failure, and a saved input that passes. 132,000 more inputs under the race detector found nothing. The first message is lost, so this is not proved.

**The p99 of 10 s needs no careless gateway.** The timed token is a holder's, which could have eight submissions in the log, and it makes 200 payments a second. So once a commit took over 40 ms, its queue grew until
calls reached the client's timeout. That run's disk had a p99 of 2.9 s with nobody misbehaving. With a log that doesn't commit, 92 of a holder's 100 payments were waiting at that limit.
The limit now applies only to batches, and to a token that is past its allowance. It dates from before heavy tokens yielded, which now holds back a holder's burst of single payments.

## Handshakes

Handshakes already had at most a quarter of the cores. With the reconnections spread over half a second, payments' p99 was 43 ms while 10,000 holders came back over TLS, on a host with a load of 32.
With 13,000, which is more than fit, it was 2 to 3 s at loads of 70 to 90. We made two changes for that, from reading the code.

- A payer that needed a new connection waited in the kernel's queue behind the whole crowd. Connections are now accepted at once, and handshakes start from both ends of the line in turn. Newest first alone would let a flood bury a caller for ever.
- The longest idle connection was displaced first, which is a payer's spare one. A holder that was turned away now loses its connection first.

**Neither gain is shown.** Side by side, 13,000 holders gave 2.1 s before and 1.4 after. At a load of 130 and the lowest priority both versions gave about 20 s, and at 95 the new one gave 2.5 s with 10,000, and 1.0 with no TLS.
The benchmark's payers share a process with its crowd, so it needs a quiet machine. Commit c295f128 is the last without the changes.
[On a quiet one](limits-kept.md#waiting-holders), 10,000 over TLS gave 69 to 113 ms with them. They were not timed by themselves.
