# The Go client could never finish a call that needed more than 5 s

**Found by** a model that tested the API.

**How it showed.** At 1 Mbit/s, a full batch or statement was cut off after 5 s and begun again, nine times in a deadline of 45 s.

**Cause.** The limit was on the whole attempt.

**Fix.** It is on the time since a byte last moved. That is not enough alone: an upload vanishes into the kernel's buffers at once, and a long scan sends
nothing. So after an attempt that lasted as long as the limit, the next may be silent for twice as long.

**Test.** `client.TestASlowAnswerThatKeepsComingIsWaitedFor`.

**Cost.** An address that sends a byte every few seconds is waited for until the deadline, unless probes name another leader.
