# Commands read no cold files

A model wrote this.

## The problem

Every replica applies the same command, so one read of a file that has left the disks closes them all at once. The leader's verdicts were a list that someone had to keep, and three reads were missing from it: [a batch's key](bugs/batch-with-an-openings-key-stops-the-outpost.md), [a payee's opening](bugs/one-capture-stops-a-bounded-outpost.md) and [a cancellation](bugs/cancellation-reads-cold-files.md). A fourth [kept its files hot](bugs/one-hold-keeps-details-on-disk.md) for years.

## The choice

A read is removed where the state can answer, and gets a verdict otherwise. Having the leader rehearse each command would need no list, but would double the apply loop's work.

The list is now checked. In the simulator, while a batch is decided, a read of a segment that the last snapshot called cold fails, even if its bytes are on the disk or in a cache. Without a verdict that stops the program. Before, a miss showed only if a replica happened to lack that very file.

## What is left

- A restore's own commands read what they rewind, and the entries that lost their keys.
- After a last disk's tail has been made again, a request that names one of its entries, or the forwarding of a closure from it, counts the covers among them. The simulator's check is off in such runs.
- Forwarding to an account that was opened after a restore reads the closure's segment, if that restore ended before format 8 or this outpost has since been restored from an earlier copy.
- The check covers streams, and not tables of keys or details. It doesn't cover steps.
