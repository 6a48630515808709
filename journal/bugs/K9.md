# A cancellation, freeze or revocation read as done for good, and a restore then forgot it

**Found by** the models that wrote the restore, who listed it as a limit. On real processes, with the vault hung, all three commands exited 0. `payment cancel` said that the key "never will" pay, which tells a till to take cash.

**Cause.** The answer said `vault: "pending"`, but the commands only warned, and the three clients returned it like any success.

**Fix.** Each client treats a pending answer as unsettled. It repeats the call, and at its deadline gives `unknown` with the reason `vault_pending`. So the commands exit 3, and say that the change is in force. The API keeps its answer, but a pending cancellation's message no longer says "never". The console makes none of these calls.
`token revoke` of an admin folder's file still puts all its revocations in force before it waits.

**Tests.** The script `vault.txtar`, and "what the vault lacks is not done" in the Python and TypeScript packages.

**Cost.** While a vault is down or has no snapshot yet, these calls take their whole timeout and fail, although they take effect at once.

**What is left.** A refusal doesn't wait for the vault, and nothing does at an outpost that has none. Those can be forgotten for the same reason as [a payment](K7.md). A look-up shows a pending change as in force, without saying that it is pending.
