# One vault decides between two buildings

A model wrote this page.

**The problem.** A claim to take over is a conditional write in the vault. Each replica finds the vault through its own network file, so during a move two buildings can ask two vaults, and both win.

| Option | Why not, or why |
|---|---|
| Refuse a vault that lacks the confirmed log | Each vault is current for a moment after a change of leader. And a listing that lags would refuse a sound takeover |
| Commit the vault's `making` in one command | One building may have applied it, and the other not. The refusal would then lead that one's operator back to the old vault, which would agree |
| A new field in the hellos, kept on each disk | The release before refuses a hello with a field that it doesn't know |
| **Two commands: first no vault decides, and then the new one** | Chosen. It needs no new state beside the ledger's, and restores, rebuilds and takeovers inherit it |

**Why it holds.** If the second command is committed, each building has a disk with it. The append that brought it said that the first is committed, and one record stores both facts.
The claim comes from the building's furthest log, once that replica has applied all that it knows to be committed. So it sees the pending state at least.

**A wrong guess.** The first design had the leader wait until all four said that they had applied the first command. Spin showed a replica that says so, restarts, and forgets it.
What protects that case is the commit index in the append, and the replay before the claim. The wait added nothing, and was removed. `model/vaults.pml` leaves out each remaining rule in turn.

The leader still waits until every member has found the new vault before the first command. That is not for safety: it keeps the old vault deciding for those that still use it.

**What names a vault.** Its marker's `making`, and its place as the network file spells it. With the `making` alone, a vault that was moved by copying it still let both take over.
Replicas that spell one vault differently now count as half moved, and get the alarm. Two copies behind one name, as after a remount in one building, can't be told apart this way.

**What is not tied.** Any vault may refuse, and may take a void. An ordinary start is not tied either: it guards against old copies of disks, and an old copy's log names the old vault anyway.
