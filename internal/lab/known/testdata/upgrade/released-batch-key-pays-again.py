#!/usr/bin/env python3
"""docs/api.md#atomic-batches: "With rows added, dropped, changed or reordered, a batch gets key_reused", whoever the payers are.

The release $MERIDIAN_V3 answers the batch. After the upgrade it is replayed, and then sent with its payer corrected.
CONTROL=1 runs $MERIDIAN from the start."""
import os
import outpost
from outpost import CONTROL, Setup, run, wait

NEW, OLD = outpost.MERIDIAN, os.environ["MERIDIAN_V3"]
outpost.MERIDIAN = NEW if CONTROL else OLD


def case(net):
    net.start()
    mars = net.replicas[0]

    def wages(payer):
        rows = [{"from": f"mars:{payer}", "to": f"mars:{to}", "amount_minor": "1000"} for to in (5, 6)]
        code, a = mars.call("PayBatch", {"atomic": True, "key": "wages-march", "payments": rows})
        if code != 200:
            raise Setup(str(a))
        return a["outcome"], a["reason"], [x["id"] for x in a["answers"]]
    wait("format 3", lambda: CONTROL or "format=3" in mars.log())
    first = wages(1)
    outpost.MERIDIAN = NEW
    mars.stop()
    mars.start()
    net.settled()
    wait("format 4", lambda: "format=4" in mars.log())
    if wages(1) != first:
        raise Setup("no replay")
    second = wages(2)
    return second[0] == "accepted", f"first {first}; with another payer, in format 4: {second}"


run(case, outposts=(("mars", 1),))
