#!/usr/bin/env python3
"""`accepted_at` is the true time of acceptance (C28). Every wall clock is right throughout.

While Mars is dark, its machines are off for three mission hours (the control: ten minutes). With SURVIVOR=1 one of them stays up.
`fault reboot` keeps the boot id, so the script removes the clock file, which a real reboot makes void."""
import glob
import itertools
from net import *

SPEED = 240
SURVIVOR = os.environ.get("SURVIVOR") == "1"


def case():
    file = network_file(SPEED, {"earth": 1, "mars": 3}, [("earth", "mars", "1m", "100 kbit/s")])
    with Net(file, {"earth:1": 10000, "mars:1": 10000}) as net:
        net.up()

        def paid(at, key):
            return net.call(at, "GetPayment", id=net.pay(key, at + ":1", at + ":1", 1)["id"])["entry"]

        def dated(at, key):
            return ns(paid(at, key)["accepted_at"])

        def early(key):
            """Minutes by which a payment at Mars is dated before one that Earth accepted just before it."""
            net.call("mars", "GetHash")
            return (dated("earth", key) - dated("mars", key)) / SECOND / 60

        # On a busy machine an outpost may start late, and then dates payments at the genesis until it hears the other.
        keys = (f"set-{i}" for i in itertools.count())
        for at in ("earth", "mars"):
            net.wait(at + "'s clock to run", lambda: not paid(at, next(keys)).get("date_in_doubt"))
        net.fault("blackout", "mars")
        before = early("a")
        off = [1, 2] if SURVIVOR else [1, 2, 3]
        net.fault("kill", "mars/1")
        for i in off:
            net.fault("kill", f"mars/{i}")
            for path in glob.glob(f"{net.dir}/mars-{i}/data/state-*/clock"):
                os.remove(path)
        time.sleep((10 if CONTROL else 180) * 60 / SPEED)
        for i in off:
            net.fault("reboot", f"mars/{i}")
        first = early("b")
        print("leader:", [i + 1 for i in range(3) if net.call("mars", "GetStatus", replica=i)["replica"]["role"] == "leader"])
        time.sleep(15)
        later = early("c")
        return first > 60, f"payments were dated {before:.0f} minutes early before the outage, {first:.0f} after it, and {later:.0f} an hour later"


main(case)
