# Why a restored outpost waits for the backlog

A model wrote this.

## The problem

A model's trial outside the repository restored Mars from a healthy vault in a blackout. Mars served 244 mission minutes after its link returned. The closing needs two round trips, or about 90 minutes, and about 125 more were the backlog.
The hope was to serve once the closing is decided, and what the kept debits relied on is safe.

## That rule breaks a promise

An outpost's final history only ever grows. Take two runs, in each of which Mars falls silent after its copy's last write, and is destroyed later.

1. Its links are dark both ways, and it shows nothing more as final.
2. It can't send, but still hears. It gets the others' entries and watermarks, and shows them as final. Its vault is out of reach meanwhile, which stops nothing.

The copy is the same in both, and so is all that any other outpost knows, since senders go on sending in silence. Mars made no debit in either, so what the kept debits relied on is safe at once.
But after the second run, any read that reflects less than the backlog takes back a position that a client has seen. Nothing tells the runs apart, so the restored outpost must wait in both.
The least bound that survivors can give is their lowest watermark when they promised, and that is the bound in use.

The trial 4a462336 built the hoped-for rule in two lines. In `sim.TestARestoredOutpostShowsAllThatItMayHaveShownInSilence`, it showed the position 8,039 as final after 10,039.

## What could still be had

These were weighed on paper, and none was built.

| Option | Gain | Why not |
|---|---|---|
| Show nothing as final until the vault has it, or a lease on it | The copy would bound what was shown | Finality would stop with the vault. And a vault that was put back from an older copy would give a false bound |
| Take payments from the closing on, and refuse reads until the backlog is final | Payments about two hours sooner | Nobody could see a balance, or find out which of their last payments were kept. That is the first thing that clients must do after a restore |
| Decide the closing beside the backlog, and not after it | One round trip, or about 45 minutes | The closer rehearses the backlog to find covers, and then holds all that the lost outpost may have shown. Skipping that is sound only if one outpost is lost, its copy has every kept entry, and no survivor relied on more. That is a second way through the closing, for its model and its storms |

All three shorten the end of a wait that has lasted for the rest of the blackout, which may be weeks. [Buildings](../docs/buildings.md) remove that wait whole, so the effort went there.

## The review

Another model checked the argument, and it holds for reads: the two runs can't be told apart, and the promise covers restores. It doesn't show that payments must wait. That is the second option above, and a choice.
An operator who knew when the site was destroyed could also give a lower bound, but a wrong word would then take back what was final.
