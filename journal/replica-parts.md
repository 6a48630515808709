# The shape of package replica

A model made these changes and wrote this entry.

## The problem

The package had 8,247 lines. A third of them described the replica or hosted its process, mostly as methods of `Replica` and `Node`, which could touch every field. So a line that words an alarm could also have proposed a command.
The other parts were well separated, but reached each other through 98 fields that held functions. To learn what `s.advise(...)` calls, a reader had to find it in `Start`.

## What was done

| Package | Lines | It has | It can touch |
|---|---|---|---|
| `status` | 500 | What replicas and outposts say of themselves, and the wire form | Nothing |
| `outlook` | 1,526 | Estimates, and verdicts on outposts, links and joins | Its arguments, and the links' load gauges |
| `report` | 809 | The status and the alarms | The interfaces in its `Config` |
| `node` | 814 | Threads, sockets, disks and the memory governor | The exported methods of `Replica` |
| `replica` | 5,058 | The rest | |

A part now holds each part that it uses as an interface with just the methods that it calls, so the call above reads `s.backlogs.fill(...)`. That left 37 fields that hold functions.
They are the runtime's clock, tasks that wait to run, the callbacks of `Config`, and those of the closer and of `peerFormats`, which were being changed for other reasons.

## Options that were not built

- One package for status and estimates. The registrar and the auditor need the wire form and the roster's progress, and would then import the code that describes them.
- A struct of facts that the replica fills in for a pure reporter. Each new alarm would take a field, a line to fill it, and a line to raise it.
- Pointers to the parts themselves in place of interfaces. That is shorter, but it lets a part call anything of another's, which the function fields did prevent.

## Cost and checks

The three commits add about 530 lines in all, in imports, interfaces and comments on exported names. No speed was measured.

For six seeds of the simulator's random faults, the final hash and the time of the end were the same before and after the first commit, and before and after the other two.
The simulator doesn't run `node`, so that move rests on the tests of `node` and `service`.
