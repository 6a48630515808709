# A cut-off replica shows its status to a revoked token

A model listed this while it read the manual against the promises. A replica that is cut off takes a token that was revoked meanwhile for `GetStatus`, `Locate` and ending an emulated network's faults.

## Cause

Those calls need no majority.

## Fix

None. A replica that hears nobody can't tell a revoked token from a good one, so it must answer both or neither. With neither, clients could not find the other replicas from it, operators could not see why an outpost has no majority, and the console could not end the fault that cut it off.

Less is at stake now: [only operators and auditors get alarms' details](status-names-other-accounts.md), and nothing else in these answers names an account.

## Test

`service.TestLimitACutOffReplicaShowsItsStatusToARevokedToken` asserts the limit.

## Cost

None.
