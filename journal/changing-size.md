# Changing an outpost's size

A model wrote this entry and the code. The arguments below were not model-checked.

## The problem

Raft can change its members, but the rules around it counted on a fixed, odd size: who a rebooted replica waits for, whose word on placements is enough, early commits, and the majority of digests.

## Options

| Option | Outcome |
|---|---|
| Restore into a new group of another size | Not built. It stops payments, and needs every outpost |
| Restart each replica with a new size | Not built. In production the command would need a way to restart every machine |
| One change of Raft's members | Not built. An old disk counts its peers by members that are any number of changes behind |
| Mark the slot, change its vote, and clear the mark | Built |

## The arguments

The vote changes only when every replica that stays is current, and has the mark and all the leader's placements on disk. While a replica knows of a mark, it counts both with and without that slot.

- **Old disks.** A replica with no witness hears every peer in the newest seats that it knows. If the group has moved on, one of those peers has later seats, and so on up to the present. The chain breaks only where the replica was once alone, so a lone replica waits for whoever its network file lists.
  An old copy of a whole folder from that time has an old file too. Only the witness or the vault exposes that, as in any outpost of one replica.
- **Placements.** The replica that stored a placement and a stale witness of its slot are at most one mark apart, so they count one size in common, and their majorities overlap.
- **Durability.** The entries before a removal may be on a minority of those who stay. Clearing the mark commits an entry under the new size, and only then is the operator told to stop the replica.
- **Even sizes.** With one of four voters gone, two of the other three would be no majority of four. So a replica that rejoins is exchanged for an empty voter, which is safe among an even number. A restored outpost of even size needs all its replicas before it serves.
- **Early commits** need three voters of three. They stop as a change is appended, and only voters are told.
- **Digests** count the newest size. Majorities of neighbouring sizes overlap.

## What the storms found

`TestRandomChangesOfSize` leaves removed replicas running. No run lost or forked anything, but several got stuck:

| Stuck because | Cure |
|---|---|
| A rejoining voter waited for a newcomer's promotion, which waited for it. This and the next stopped 43 of 400 seeds | The newcomer is not waited for |
| A rejoining replica had stopped talking to one that had yet to leave | It follows its peers' members |
| A reused slot was given its predecessor's disk (4 of 1,500) | That data rejoins |
| After a power cut the survivor waited for the longer log of a replica that could no longer lead (1 of 1,500) | A leaving replica gets no entries past its removal, and then shows only what is committed |
| The first form of that cure dropped Raft's probes too (4 of 3,000) | Appends are trimmed, and never dropped |
| The last replica lost power just after it had said that the other was gone (1 of 3,000) | It says so only once that is on disk |
| Every replica saved a snapshot past the last change, and lost power before it had stored the seats (4 of 3,000) | A start takes the seats from a newer snapshot |

## A second model's test

It read the arguments against the code, and found no gap. For odd sizes the storms' allowance of (n-1)/2 harmed disks equals the earlier n/2.

On real processes it made 42 changes between 1 and 2 replicas, and 39 between 2 and 5. In each it killed or rebooted one replica or all, killed the command, and ran it again. All 14,665 acknowledged payments were there once.
Removed replicas that were started again with an old file gave no balance. These held too: an old disk from when its replica was alone, restores into four replicas with other slots than the copy's,
production with TLS beside an outpost of the fourth release, the refusal to change a half-upgraded outpost, and the console with vacant slots.

| Found | Cure |
|---|---|
| With no key, a command that was cut off after its replica had joined added another when repeated | The admin folder notes whether an addition was reported |
| A cut left a replica listed with half a folder, which `fault restart` failed on | The folder is written first |
| The command set data aside under a listed replica that was starting | A listed replica's data is left alone. A removed one's rejoins by itself |
| `--host "bad host"` reached every file, and then no command could pay there | The network file checks host names |
| A removed replica said "no majority; start or reconnect the other replicas" | It says that it is removed |

A removed replica that still runs keeps the next holder of its slot from joining until it is stopped. Payments go on, and the runbook says so.
