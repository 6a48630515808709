# A leader that fails, or starves, in a burst

A model wrote this, and the code that it describes. The figures are from five cores of a busy host, unless they say otherwise.

## The problem

Two known issues said that load turns a short fault into a long one. [A starved outpost](bugs/n6-starved-outpost-collapses.md) spent all its time on retries, and
[a client that doesn't batch](bugs/j29-unbatched-client-waits.md) waited 1.3 s for a failover of half a second. `bench failover` showed neither, since it gives only the longest time with no answer at all.

`bench peak` sends 4,000 payments a second and as many old ones again, and gives the longest wait of any request. Its first run, on unchanged code, waited 65 ms after a kill and 593 ms after a pause.
So neither the busy account nor the old payments matter. Both issues need something more: TLS, which an emulated network on loopback lacks, or a lack of CPU.

## Handshakes

Each call over HTTP/1.1 needs a connection, and thousands are waiting when a new leader appears.

| Option | Why not, or why |
|---|---|
| Keep connections open to the followers | A thousand idle connections for each client, at every replica |
| Join the waiting payments in a batch | The caller has asked for the opposite, and a follower that forwards has a token for each call |
| HTTP/2 for every call | It costs twice the CPU in the steady state |
| One HTTP/2 connection for the payments that find two dials under way | Chosen. The pool still grows by two handshakes at a time, and the shared connection closes with its last call |

## A starved outpost

Three replicas are put on one core and stopped for 50 ms in every 53, while 40 callers send batches of 4,000. With two callers the same replicas answer 8,400 payments a second.

| Each row adds to the one above | Payments a second, from 20 s to 45 s |
|---|---|
| Before | 0 |
| A retry waits for its first attempt, and the client has a window of rows that slow failures close | 960 |
| The call with the most time left gets the window first | 4,160 |

The window alone was not enough, which we had not expected. In the order of arrival every call got its turn a few milliseconds before its deadline, and was read by a replica for nothing.
What is left is the window's own swing, since it opens until an attempt fails again. It binds only the Go client. Other clients get the first half: their retries no longer enter the log.

An earlier attempt gave a retry its first attempt's `final_position`, which a follower may have passed. The retry now takes it from a read. A batch with an invalid row, or an atomic one that was refused,
may get another answer the second time, so its last retry goes to the log after all.

## `bench failover` beside the fourth release

A model ran `--outposts 3 --rate 320 --duration 15s` in turns on a quiet machine. Every run verified. The shared connection has [since been rebuilt](shared-connections.md).

| | 6cd1a65 | d45797d6 |
|---|---|---|
| `kill_gap_ms` | 53, 61, 60 | 69, 58, 35 |
| `pause_gap_ms` | 414, 544, 547 | 415, 439, 565 |
