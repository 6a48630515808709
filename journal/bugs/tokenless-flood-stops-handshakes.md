# A flood with no token stopped all handshakes

A model found this when `flood.TestUnreadAnswersStayWithinMemory/TLS` failed on a busy machine: a new connection was not opened within the client's 2 s.

**How it showed.** We ran that flood against a real replica with four threads, on two cores that it shared with the flood, and began a handshake every 300 ms. Of 40, the first 20 gave up after 8 s.
Added logging showed that the line for handshakes stood still for 14 s.

**Wrong guess.** We had blamed [slow headers](K29.md). But under 500 of their 768 places were taken, and 200 MiB were spare.

**Cause.** Go runs a goroutine that has input for 10 ms before it runs another. The flood has over 200 connections that always have input, and no share slows a call that has no token or is refused for lack of room.
So each step of anything else waited for a round of a second or more. Handshakes take their steps one after another, and fared worst. We inferred this from the fix's effect, and took no trace.

**Fix.** Unless a token's share let its latest call in, a connection lets other goroutines run after each request or frame. Its buffer is counted meanwhile.
In two runs, all 40 handshakes then succeeded, the slowest in 1.1 and 0.5 s. The replica's peak fell from 367 MiB to 240 and 210.

**Test.** `front.TestConnectionsThatNoTokenPacesTakeTurns` fails without the fix: 20 connections made 4,000 calls in 20 turns.

**Cost.** One atomic store for each call. A new connection, or one whose latest call was refused, is read a frame at a time while the cores are busy.

**What is left.** The turns borrow up to 16 MiB, which is enough for 500 to 1,000 such connections. Any more, or all while no memory is spare, run as they did.
