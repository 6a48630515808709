# If every outpost was leaving, none could be listed or added

**Found by** a tester, which was a model. Each outpost was retired into another while the links were dark. All then waited for an account at an outpost that stays, and `outpost list` and `outpost add` said that no member answers.

**Cause.** The commands took a roster only from an outpost that stays, and refused a leaver both as the sponsor and as the far end of a link.

**Fix.** They use a leaver if no other outpost answers. If none stays, a newcomer must link to each leaver, since those may go in any order. The leavers can then be given an account there. We did not have `retire` ask the home of `--forward-to` first, since that is often out of reach.

**Tests.** `cli.TestAnOutpostCanJoinWhenEveryOtherIsLeaving` follows that way out until all the money has arrived.

**Cost.** None.
