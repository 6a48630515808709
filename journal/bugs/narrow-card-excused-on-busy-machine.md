# A narrow network card was not named while all machines were short of CPU

**Found by** a model that checked [the fix for narrow cards](j30-slow-follower-not-named.md) on a crowded host. The replica was not called sick, and kept the lead if it had it.

**Cause.** A replica that is short of CPU was excused for all its waits, since starvation lengthens its round trips too. Its figures had one number for the round trip, so the judge could not tell why that was long.

**Fix.** Heartbeats now also give the part that the network takes over long messages: the least of three probes, and the kernel's own backlog. Neither waits for a loop of the replica. That part is not excused.

**Tests.** `health.TestANarrowCardIsNamedOnABusyMachine` and the busy case of `raftgroup.TestFollowerWithANarrowCardIsNamed` fail without it. The first replaces the marked test, which gave only a slow round trip, and that is still excused.

The tester's script for [a saturated leader](saturated-leader-stays.md), on two cores beside eight busy loops, showed its bug before and holds now, in one run of each.

**Cost.** A few bytes in each heartbeat of format 4.

**A second case.** A card was still not named while the other machines' own waits were longer, on the ground that no hand-over would help. That compared unlike things: a stall delays a payment once, while a card's wait grows with the load.
A card is now compared only with the other cards. `health.TestANarrowCardIsNamedBesideLongerWaits` fails without that. The script was not run again.
