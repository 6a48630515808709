# A vouch was taken although the vault could not be asked

**Found by** the models that wrote the vault, who listed it as a limit.

**Cause.** `MayVouch` took any error, or three seconds of silence, for the vault's consent. An operator who vouched for old disks while a share was not mounted lost all that only the vault had.

**Fix.** A vouch is refused unless the vault answers and has not been emptied. `--discard vault` gives it up by name, as in a restore. Even then the vault is asked, and one that shows more than the disks refuses the vouch.

**Wrong guess.** The first fix still took a vouch without asking the vault if the replica had yet to open its ledger. A test on a starved machine met that. Such a vouch is now refused.

**Test.** `sim.TestAVouchNeedsTheVaultsAnswerUnlessTheVaultIsGivenUp` fails on the fifth release. `vault.txtar` runs the refusal and the flag on real processes.

**Cost.** A script that vouches while the vault is away needs the flag.

**What is left.** A wrong vouch, or an empty disk beside two old ones, still loses what the vault lacks too. No disk in reach has a trace of that, so [the argument for old disks](known-n18-old-disks.md#why-no-fix-exists-for-the-loss) applies. The empty disk no longer gets round the vault, since that is [a cold start](old-disks-serve-without-vault.md).
