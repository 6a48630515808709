# One full disk

## The problem

The outpost went by its fullest disk. With `fault fill-disk` on any one replica, every payment got
`disk_full`, and so did `Freeze`, which is a request like any other. A restart changed nothing, as
the replica reported its disk again within 200 ms. The old `TestFullDisk` asserted exactly this.

The reasoning had been that replicas hold the same data, so one full disk means that all are nearly
full. That is wrong whenever another program shares a disk, or the disks differ in size.

## Options

| Option | Why not, or why |
|---|---|
| Go by the majority's disks, and change nothing else | The full replica goes on writing until a write fails. It then exits and restarts in a loop, and has no reserve left for the day that it is needed |
| Have it exit, or leave the group | With one more replica down, nobody could freeze an account or advance a watermark |
| Add its space to the Raft hello | The first release reads a hello strictly, so a rolling upgrade would break. Gossip carries free space already |
| Stand aside in two stages, and only while the others make a majority | Chosen |

Only the last was built. Giving up the lead costs nothing, so it comes first, at 1 GiB. Pausing the
log costs a copy of the newest entries, so it waits until 512 MiB.

## Details that mattered

- A paused replica leaves heartbeats unanswered. Raft sends entries again for each answer, up to 1 MiB twenty times a second.
- The leader keeps 2 GiB of log for a follower that is up and behind. For a paused one it keeps the 256 MiB that it would for a dead one.
- For its first 600 ms a replica assumes that peers it hasn't heard are well. Otherwise each restart on a full disk would begin with a write.
- A paused replica's ledger is stale, so it passes reads to the leader whole. Failing them would have been simpler, and would have broken every caller that knows one address.
- One full disk and one dead machine, of three, turn payments away. Spending the reserve on payments would leave none for freezes and watermarks.

In the simulator and on real processes the free space is acted out, and writes still succeed.
