# Both buildings took over while the vault was half moved (Q7)

**Found by** a tester, a model, on real processes. It had been a line of warning in the manual.

**How it showed.** Each building had another vault. Both takeovers succeeded with no `--discard`, and two payments got one id.

**Cause.** Nothing tied a claim to one vault. An old vault passed as long as it had a recent snapshot.

**Fix.** The log names the vault that decides, and a move takes two commands. [one-decider.md](../one-decider.md) has the design.
The curator could also fill a new vault before the leader had written the outpost's claims there. Finding another marker now has the leader compare and restate first.

**Test.** `sim.TestAVaultThatIsHalfMovedLetsOnlyOneBuildingTakeOver`, `sim.TestAVaultThatHasBeenMovedDecidesInPlaceOfTheOldOne`, `sim.TestACopyOfTheVaultInAnotherPlaceIsAnotherVault` and `model/vaults.pml`.

**Cost.** A command in format 8. While an outpost is in format 7 it has no such guard. Until every member has found a new vault, a takeover or a start of three of four there needs `--discard vault`.
