# One flush for each write of the log

A model wrote this, and the code that it describes.

## The problem

`steady`'s median was 4.8 ms in the fourth release, against 2.4 in the first. Each write of the log also overwrites `state-of-log`, and that had a sync of its own.
Outside ext4 it had two, since Pebble's `SyncTo` is a full sync there. Prototypes outside the repository, on a busy host, gave these medians:

| | A bare write, µs | `steady`, ms | |
|---|---|---|---|
| Two syncs | 241 | 2.66 | |
| No `state-of-log` | 134 | 1.35 | Unsafe: peers could not go on beside an unreadable log, and a restore would not see that a log was cut short |
| The end in a page of the segment | 159 | 1.49 | Portable, but lost with the file that it describes |
| `sync_file_range` on the small file, and one `fdatasync` | 160 | 1.58 | Chosen. The format stays |

## Why one flush is enough

`disk.Companion` starts both writes, waits until the device has taken the small file's page, and then syncs the segment. A device's flush covers every write that it had completed before.
ext4 and XFS don't record when an overwrite reached the device, so each `fdatasync` must be followed by a flush that began after the call. The small file needs nothing else while its size and its block stay the same.

We first thought that the file system's type was enough to know that. It is not: `cp` clones a file on XFS, and the next overwrite then goes to a new block, which only XFS's journal knows of.
So after each write the companion asks where its block is, and syncs itself if that has changed. It also syncs itself on any other file system, if the segment is on another device,
and if either file has ext4's `j` attribute or is on XFS's realtime device.

## Power cuts

`scripts/power-cuts.sh` runs the replica's own write in a virtual machine with Linux 6.1. Each disk is an `nbdkit` with a write-back cache, and a cut kills the machine and the disks, so all that was not flushed is lost.
Killing only the machine would show nothing, since the host keeps what the guest has written. The next boot must find every write that was reported, in the log and in its recorded end.

| Cuts that lost a write | As built | Planted: no `sync_file_range` | Planted: no check of the block |
|---|---|---|---|
| ext4 | 0 of 30 | 3 of 3 | 0 of 6 |
| ext4 with `fast_commit` | 0 of 30 | 3 of 3 | 0 of 6 |
| ext4 with `data=journal` | 0 of 30 | 0 of 3 | 0 of 6 |
| XFS | 0 of 30 | 3 of 3 | 0 of 6 |
| XFS, with the file cloned before one write in four | 0 of 30 | 1 of 3 | 5 of 6 |
| btrfs, which gets two syncs | 0 of 30 | 0 of 3 | 0 of 6 |

The machine is emulated and slow, so each ext4 or XFS disk took only 1,100 to 2,300 writes. No physical disk, RAID or thin volume was tried.

## What it did not win back

One flush left `steady` half as slow again as the first release. These are three runs in turns of `steady --outposts 3 --rate 320 --duration 4s`, on a quiet host with 32 cores.

| | Median, ms | p99, ms |
|---|---|---|
| 858b617 | 2.13, 2.00, 1.93 | 5.0, 3.6, 3.7 |
| One flush | 3.06, 2.97, 2.92 | 5.9, 5.6, 5.6 |
| That, with a third of the batching delay. Chosen | 2.36, 2.21, 2.40 | 5.2, 4.6, 4.9 |
| With no batching delay | 2.43, 2.28, 2.35 | 5.1, 4.8, 4.7 |
| With none, and two small commands at a time | 2.65, 2.40, 2.43 | 5.5, 5.0, 4.8 |

With slow commits the shorter delay gathered too little, as `sim.TestSlowCommitsAreGathered` showed. So commits of 3 ms or more keep the old delay, which these runs did not have.
The shorter delay makes more commands. Its cost in CPU was not measured here, and [earlier runs](wake-ups.md#at-peak) suggest a tenth or so.
We are still at 1.18 times the first release's median, and the target is 1. Gathering less has no more to give. The first release wrote no second block and waited for no follower's digest.
Those are the likely causes, but they were not timed apart.
