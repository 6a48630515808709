# One paused reader froze every wait of its token

**Found by** a tester, a model. A process with 400 feeds on one HTTP/2 connection was paused. Another process with the same token then had no answer to a wait of 10 s after 75 s.

**Cause.** A token may have 16 woken reads running, and one that was stuck in writing kept its place for 30 s. All the token's other reads queued behind, 16 every 30 s.

**Fix.** A read that waits for its caller now counts against its connection, and no longer against its token. And an HTTP/2 connection that gives no window for 30 s is closed, so its reads don't each wait 30 s in turn.

Merely freeing the token's place was not enough, by arithmetic: thousands of stuck reads would keep a slot each, and the token's healthy calls would get `overloaded`.

**Tests.** `service.TestAConnectionThatIsNotReadHoldsUpOnlyItsOwnReads` and `front.TestAConnectionEndsOnlyIfItsWindowStaysShut` fail without the fix.

**Cost.** A caller that reads nothing for 30 s loses all the calls on its connection. A caller that leaves 16 streams unread, and reads others, still holds up that token's reads on the same connection.
