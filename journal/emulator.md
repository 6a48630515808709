# An emulator that doesn't invent loss

At 60x a slow link carries 10,500 datagrams a wall second through "a short queue", on a machine that
also runs 15 replicas and the load. Any loss that the host adds is then blamed on the link protocol,
and one lost stretch costs a 44-minute round trip. So the question was how to keep the rate strict and
still forgive the host.

All figures: one link filled at exactly its rate by a separate sender that wakes every 2 ms, on a
32-core virtual machine that other work kept between busy and overloaded.

## The emulator's own stalls

The emulator was stopped with SIGSTOP for 300 ms in each of ten seconds.

| Time of sending | Dropped by the queue, of 105,000 |
|---|---|
| When the emulator reads the datagram | 21,283 |
| The kernel's time of arrival (`SO_TIMESTAMP`) | 0 |

Kernel timestamps won. A queue long enough to hide such stalls would also have let a sender overrun
its rate unpunished, so the queue stayed at 100 wall ms, which only has to absorb the sender's timers.
It is sized in wall time because 100 mission ms would be 1.7 wall ms, less than one late wake-up.

## Memory

Each datagram is its own allocation, in a heap by arrival time. With 314 MB in flight for 60 s:

| Collector | Peak RSS | CPU |
|---|---|---|
| Go's default (100) | 692 MB | 27.5 s |
| 25 | 449 MB | 28.0 s |

Datagrams hold no pointers, so collecting more often is nearly free. That made a pool unnecessary.

## CPU

Those CPU times were a surprise, and were partly the experiment's fault: nobody listened at the far
outpost's ports. With sockets there, over 42 s (20 s of them delivering to three replicas), run side
by side:

| | CPU, two runs |
|---|---|
| `sendmmsg`, a message for each datagram | 10.0 s, 8.7 s |
| Runs of equal size as one write (`UDP_SEGMENT`) | 7.8 s, 6.6 s |
| That, and sleeping 1 ms after each short read | 7.8 s (second run only) |

Segmenting stayed. The sleep came from a guess that waking for each datagram was the main cost. It
gained nothing, and was dropped.

## What a stop means

Mission time stands still while the network is stopped, so a datagram in flight should still be in
flight afterwards. Otherwise `down` and `up` would be a 22-minute blackout with hindsight. The emulator
therefore saves its heap on SIGTERM.

## Where it stands

With all six slow links full, on a busy 32-core AMD EPYC virtual machine:

| `go test ./internal/lab/emulator -run '^$' -bench FullLinks -benchtime 35000x` | |
|---|---|
| Datagrams in, each delivered three times | 63,000 a wall second |
| In flight | 1.9 GB |
| Dropped by a queue | none |
| p99 beyond light time, with up to 1 s of jitter | 1.6 mission s |
