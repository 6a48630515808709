# A crafted connection took more memory than it counted as

[gate.md](../gate.md#what-is-not-bounded-truly) suspected this of net/http's server, which [has since been replaced](../front.md). The new one already counted large TLS records and full tables of headers.
A model read it for other ways, and tried each on a real replica, with 200 holders that each left one feed waiting.

| What the caller sends | KiB kept | Counted as | Cause | Fix |
|---|---|---|---|---|
| 600 trailers after a chunked body | 69 | 11 | The request kept them, and they come after its headers are counted | They are dropped |
| A long `Expect` header | 22 | 11 | It was deleted before the count, but all values share one array | Long HTTP/1 headers are copied, and HTTP/2 never stores that one |
| A second request behind the feed | 20 | 11 | Its bytes waited with no owner | The connection counts them. With no room, it closes after the first call |
| A long `expect` field in two frames | 42 | 35 | As above. HPACK's decoder also keeps a copy of a split field, and the last buffer that it read | The copy is counted, and the buffer is let go |
| A gateway's burst of 4,000 calls, in a unit test | 154 | 7 | The connection's map of streams never shrank | A map that is mostly empty is replaced |

We did not try to take a replica past 512 MiB this way. The part `uncounted` would have taken the memory from other callers first.

**Tests.** `flood.TestACraftedConnectionTakesNoMoreThanItCountsAs` and `front.TestAConnectionKeepsNothingOfABurstOfCalls` fail without the fixes.

**A wrong guess.** The burst was first measured on the real replica, where it failed with the fix too. The runtime keeps the records of ended goroutines, which hid the map.
The unit test had the same mistake, and failed in CI with 37 KiB against its limit of 28. Each processor keeps such records of its own, so the figure was 8 KiB with two, 49 to 73 with 32, and 144 with 128.
It now runs on one, with the same bursts and limit. There it measures 5 KiB, and 150 without the fix.

**Cost.** One copy of the headers of an HTTP/1 request that has over 1 KiB of them. An HTTP/2 connection that splits its headers counts as 40 KiB more, until it empties its table.

## A reader that waits

By reading, an HTTP/2 connection whose reader waited for a held call kept up to 36 KiB of buffers that only `uncounted` covered, once the heap was next measured.
They are now counted for as long as it waits. The reader has them already, so it doesn't ask, and later calls are lent that much less. Such a wait lasts a few seconds at most.

`front.TestAReaderThatWaitsForACallCountsItsBuffers` fails without the fix. The 36 KiB are the buffers' largest sizes, and were not measured on a real replica. Each such wait costs two more uses of a lock.
