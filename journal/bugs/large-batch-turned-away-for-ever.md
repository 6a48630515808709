# While the heap was at its budget, one large batch was turned away again and again

**Found by** a model, in a flood at 600,000 accounts on an overloaded host. The benchmark gave up on a batch that kept getting `overloaded`, while others were accepted.

**Causes.** A full pool kept no queue, so its room went to whoever asked next, which favoured callers that had just been answered over one that was backing off. And a request is charged as it arrives,
so a large one that had been let in lost its place to smaller ones before its end.

**Fix.** For 10 s after a pool was found full, calls that are not small wait in line before their requests are read, and each books the most that its request can need. The pool takes no other new call while one waits.
A caller that sends nothing for a second loses what it booked. Feeds have a pool of their own now, since they could keep a sheet's searches out in the same way.

**Tests.** `service.TestALargeBatchGetsItsTurnWhileTheHeapIsFull` and `TestACallerThatSendsNothingLosesWhatItBooked`, which failed with the line and the lapse taken out.

**Why not always book.** A few stalled uploads that each declare 16 MiB would then shut batches out of a replica that has room.

**Cost.** A large call can wait 3 s for its `overloaded`. One with no stated length books 96 MiB until it is decoded, so such calls are read one at a time while the pool is contended.
