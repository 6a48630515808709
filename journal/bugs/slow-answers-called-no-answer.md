# Answers that took over 1.5 s counted as none

**Found by** a model that tested the console as staff.

**How it showed.** Behind a proxy that held each answer for 1.7 s, the page stayed empty.

**Cause, fix and test.** See [slow-connection-never-loads.md](slow-connection-never-loads.md).
