#!/usr/bin/env python3
"""docs/formats/README.md: a new outpost's first command is in the newest format that the replicas which are up all read.

mars/3 runs the release $MERIDIAN_V3 and is up, answering, for some seconds before mars/1 and mars/2 start on $MERIDIAN.
CONTROL=1 runs $MERIDIAN on all three."""
import os, sys, time
import outpost
from outpost import CONTROL, Network, Setup, wait

NEW, OLD = outpost.MERIDIAN, os.environ["MERIDIAN_V3"]
ROUNDS, halted = 8, []
for i in range(ROUNDS):
    net = None
    try:
        outpost.MERIDIAN = NEW if CONTROL else OLD
        net = Network()
        a, b, old = net.replicas
        old.start()
        wait("mars/3 to answer", old.status)
        time.sleep(float(os.environ.get("AHEAD", 2)) + i * 0.13)
        outpost.MERIDIAN = NEW
        a.start()
        b.start()
        wait("a payment", lambda: a.pay("first")[0] == 200)
        if wait(None, lambda: not old.running(), 2):
            halted.append(old.log().splitlines()[-1])
    except Setup as e:
        print("could not set the case up:", e)
        sys.exit(2)
    finally:
        if net:
            net.close()
print(f"mars/3 was up first, and halted in {len(halted)} of {ROUNDS} new outposts", *halted[:1], sep="\n")
sys.exit(1 if halted else 0)
