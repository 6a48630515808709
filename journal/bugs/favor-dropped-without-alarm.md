# After an upgrade a favor makes no promise, and the alarm is missing

Still open. A model found it while testing the fixes, too late for a fix to be tested. Its script is expected to fail.

[The limit of two days](n35-unchecked-favor.md) is applied to a promise's whole reach, which adds the notice, the drain and a backlog to the gap. The alarm looks only at the wait one day ahead.
So a gap of 43 to 48 hours has neither promise nor alarm, and for a longer one the alarm clears by itself. The alarm should go by `PromiseLimit` over the coming day. Loading the plan again after the upgrade avoids it.
