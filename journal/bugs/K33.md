# The manual's own restore command revived a revoked token

**Found by** the models that wrote the restore, who listed it as a limit. On real processes, a token that was revoked in a blackout, with the vault hung, worked again afterwards.

**Cause.** The manual and the help gave `--keep-tokens`, and said to leave it out if the vault was behind. Nobody can know that once the disks are gone.

**Fix.** Both now give the command without the flag, which ends every token. And a revocation or a freeze is [reported as done](K9.md) only once the vault has it, so even with the flag a restore from the whole vault undoes none of those.

**Test.** `cli.TestTheManualsRestoreRevivesNoRevokedToken` runs the command that it finds in the manual.

**Cost.** An operator who follows the manual must issue every token again.

**What is left.** `--keep-tokens` is still the operator's word that `--revoke` names every revocation that the copy lacks. Nothing can check that.
