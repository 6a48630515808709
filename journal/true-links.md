# Measuring against links that change

The benchmarks took every floor from the network file: its delay, its rate, 5.0 bytes a payment and no
loss. Once the emulator can change a delay or a rate, or keep to passes, such a floor says nothing. With a
true delay of 5 minutes against a file's 22, a live payment's excess would come out at minus 17 minutes.

## The floor

A formula for each trouble would cover one trouble at a time. Troubles overlap, though, and an actual plan
can be anything. So the benchmark records the emulator's weather after each fault, and afterwards steps through
the catch-up a mission second at a time, adding up what each lit link could have delivered. The same
record gives the true light time of each timed payment. For the reference conjunction at 4.12 bytes a payment this gives
8,374 s, as the formula does, and `truth_test.go` compares it with formulas for drift, a slow link and flapping.

The floor takes the longer of the ways to Mars and from it. On the way in alone, a run of 3 million payments would
have a floor of 23 minutes that no system could approach, since Mars's entries need 46 to reach Ceres.

A sender fills the last light time of a catch-up with spare repair, so all bytes sent overstate the overhead. The status
can't say when the backlog was first sent, because its `backlog_entries` counts all that is unconfirmed while the far
end is behind. `wire_over_coded` therefore stops counting one light time before Mars has caught up. That includes whatever repair
was needed, so it errs on the high side.

## A change of rate

The model keeps its queue as the time at which the link will next be idle. At 1 kbit/s, 32 datagrams put that
six minutes ahead, and the link would have stayed blocked that long after the fault was undone. A change of rate now rescales
what is left. Datagrams that were already queued keep their arrival times.

## The simulator at speed 1

The simulator's limits on waiting are in wall time, and several faults hold up finality by design. A clock that is 50 minutes
fast costs 50 wall seconds at 60x, and would cost 50 minutes at speed 1. Longer limits would have hidden slow timers, which are what these seeds
are there to find. So the limits stayed, and leads, planned conjunctions and tolerated clock errors keep their
length in wall time. The restore seeds, whose limit doesn't grow with distance, have only near links at speed 1.

Forty faults take about six simulated seconds, in which few of production's timers fire. One round in ten therefore waits
up to 15 s more, with the load resting. Over eight seeds of each kind, in each of the five random tests, a seed took
2.9 s at speed 1 and 3.3 s at 60x on a busy machine. Giving half of the seeds to speed 1 would therefore have cost nothing,
but it halved the runs at 60x, so the runs at speed 1 are added beside them.
