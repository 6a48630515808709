# After a host name was repointed, payments at a follower hung for 15 s

**Found by** a model that tested the replacing of a machine. It was an old lead.

**How it showed.** The leader's machine went silent, its name was pointed at a new one, and that came to lead. Each idle connection that a follower had to the old machine cost one payment 15 s, and an `unknown`.

**Cause.** Connections were kept for as long as the address read the same, and a silent machine closes none.

**Fix.** A replica keeps no idle connection to one that it doesn't hear.

**Test.** `service.TestNoConnectionIsKeptToAReplicaThatIsNotHeard` failed before. The script holds.

**Cost.** A handshake for each connection after a replica was unheard. A machine that is replaced within a second may still be missed.
