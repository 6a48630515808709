#!/usr/bin/env python3
"""A replica that went back to the last release, and rebooted there, ignores its good witness when it is upgraded again. $MERIDIAN_OLD is that release."""
from net import *
import glob

BIN[2], CONTROL = os.environ["MERIDIAN_V3"], os.environ.get("CONTROL") == "1"  # 2 is the last release here, and 3 this one

n = Net(2, {"mars": 3, "earth": 1}, [("earth", "mars", "1s", "2 Mbit/s")], speed=1)
pay = lambda key, secs: n.ask("mars", "Pay", {"key": key, "from": "mars:1", "to": "mars:2", "amount_minor": "1"}, secs=secs)[0] == 200
try:
    n.up(2)
    if not CONTROL:
        n.restart("mars-1", 3)
        pay("a", 20)
        witness = [p for p in map(os.path.realpath, glob.glob("/proc/%d/fd/*" % n.procs["mars-1"].pid)) if "meridian-witness" in p]
    n.stop("mars-1")
    n.forget("mars-1")  # its machine reboots
    for p in [] if CONTROL else witness:
        os.remove(p)
    n.start("mars-1", 2)
    n.ready("mars-1")
    time.sleep(1)
    n.stop("mars-3", signal.SIGKILL)
    if not pay("b", 20):
        raise Setup("two replicas don't serve")
    n.stop("mars-1")
    n.start("mars-1", 3)
    ok = pay("c", 20)
    print("payments resume" if ok else "no payment in 20 s: " + n.call("mars-1", "GetStatus", {})[1]["replica"]["why"])
    code = 0 if ok else 1
except Setup as e:
    print("could not set up the case:", e)
    code = 2
finally:
    n.close()
sys.exit(code)
