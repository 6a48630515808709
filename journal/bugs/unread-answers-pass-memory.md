# HTTP/2 answers that nobody reads take memory without bound

Fixed by [counting streams on the wire](../gate.md). `flood.TestUnreadAnswersStayWithinMemory` is the test. An earlier fix (548447b) was undone, and `flood.TestNoHonestBurstIsLeftInDoubt` keeps its case.

**Found by** a tester, a model. Twelve connections with a window of 0 and 8,000 calls each took a replica with 10 accounts to between 684 and 1,069 MiB. They needed no token. Ordinary client libraries set no such window. Payments were still answered.

**Cause,** checked in net/http's `h2_bundle.go` of Go 1.26. An answer of under 4 KiB stays in a buffer, so its handler returns and gives up its charge. `runHandler` then flushes it, and the goroutine waits for the stream's window.
Only the limit of 8,192 streams bounded those, and that is for each connection.

**The fix that was undone.** While over 1,500 goroutines are outside all calls, the outermost handler flushes each HTTP/2 answer itself, and lists it until it has gone. Once 8,192 are listed, the connection with the oldest is closed.
One connection can't reach that alone. gRPC and gRPC-Web are left as they were: Connect flushes their messages during the call, and headers and trailers need no window. Forwarded calls and the Go client use HTTP/1.

**Why it was undone.** Another tester, a model, had 6 gateways each keep 4,000 Connect payments in progress over HTTP/2, and read every answer at once. The replica wrote more slowly than it read, so the list filled,
connections were closed, and thousands of payments were left in doubt. Before the fix all were answered. That takes only ordinary clients, so it was the worse bug. Five Node gateways with their default window and 3,000 payments each lost about 5,000 answers in every run. Our own burst had 1,000 calls on a connection, and missed it.

**To try.** A count can't tell a caller with no room from a replica that is behind. Close only a connection on which no listed answer has gone for some seconds, and bound what piles up meanwhile.

| The first tester's script with that fix, on a busy host | Peak, MiB |
|---|---|
| `/readyz`, before | 1,070 |
| `/readyz`; and with a caller that doesn't read its socket either | 276; 279 |
| `GetStatus` with a token, on 40 connections | 440 |
| gRPC with no token; and with an unread socket | 184; 171 |
| `/readyz` and `GetStatus` at 600,000 accounts, where the start takes 439 | 440 and 443 |

**What lost.**

- Flushing within each call's charge bounds nothing, since the answer that turns a call away has a body too, and no charge. It would also cost every short answer a frame.
- Not reading a connection with many unsent answers also leaves its window updates unread, so an ordinary client with a small window would stall.
- Listing gRPC's answers too. In a burst of 40,000 calls on a starved host the list then reached 7,500, close to closing a gateway's channel. The same burst over Connect reached 4,000.

**What it cost.** A count of goroutines for each HTTP/2 answer that is not gRPC's. During a pile, such an answer has one more frame and no `Content-Length`. The calls of a connection that is closed are in doubt, and are settled by their keys.

**What it didn't cover.** net/http answers a request with illegal or oversized headers by itself, before any handler. We read that in its source, and did not try it.
