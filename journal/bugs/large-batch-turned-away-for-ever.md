# While the heap was at its budget, one large batch was turned away again and again

**Found by** a model, in a flood at 600,000 accounts on an overloaded host. The benchmark gave up on a batch that kept getting `overloaded`, while others were accepted.

**Causes.** A full pool kept no queue, so its room went to whoever asked next, which favoured callers that had just been answered over one that was backing off. And a request is charged as it arrives,
so a large one that had been let in lost its place to smaller ones before its end.

**Fix.** A call that is not small, and finds no room, waits in line and keeps what it has. The first in line gets the right of way if that is free, and may then go beyond the pool's limit until it ends. No other
call may, so a pool holds its limit and one call. One that is still sending after 10 s loses the right to the next. Feeds have a pool of their own now, since they could keep a sheet's searches out in the same way.

**Tests.** `service.TestALargeBatchGetsItsTurnWhileTheHeapIsFull` fails with no line, and `TestSlowSendersKeepNoBatchOutOfAPoolThatHasRoom` if the right of way never lapses.

**What failed.** The first fix had each call book the most that its request could need, for 10 s after a pool was found full. A tester, a model, broke that in two ways within half an hour. A request of
unknown length booked 96 MiB, so [three slow uploads](slow-uploads-book-whole-pool.md) shut everyone out. And the bookings themselves kept the pool full, so [a gRPC gateway](grpc-gateway-stays-turned-away.md) never left that state.
Now nothing is charged before it has arrived, and the line has no memory.

**Cost.** A large call can wait 3 s for its `overloaded`. While the heap is full, batches that are larger than the pool's floor go one at a time.
Two of those that each take over 10 s to send can displace each other, and one whose answer is read slowly keeps the right of way until it has been read. A tester saw both in the code, and we left them.
