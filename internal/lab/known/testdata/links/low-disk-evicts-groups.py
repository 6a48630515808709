#!/usr/bin/env python3
"""With under 2 GiB free, a replica drops each group before its top-up comes, so a flapping link mostly delivers in vain."""
from linklab import *

env = lambda name, default: int(os.environ.get(name, default))
SPEED, PAYMENTS, LIT, DARK = 60, env("PAYMENTS", 1_500_000), 4 * 60, 2 * 60


def case():
    link = dict(between=["earth", "mars"], delay="22m", jitter="1s", rate="2 Mbit/s", loss="2%")  # the reference link
    with Emulated({"earth": 1, "mars": 1}, [link], SPEED) as net:
        if not CONTROL:
            net.fault("fill-disk", "mars", 1900 << 20)
        net.fault("blackout", "mars")
        net.pay("earth", "mars", PAYMENTS, 100, chinese_text)
        say("the backlog is made:", net.link("earth", "mars")["backlog_bytes"], "bytes")
        stop = threading.Event()

        def flap():
            while not stop.is_set():
                net.fault("restore", "mars")
                stop.wait(LIT / SPEED)
                net.fault("blackout", "mars")
                stop.wait(DARK / SPEED)

        flapping, began = threading.Thread(target=flap, daemon=True), time.time()
        flapping.start()
        shards = os.path.join(net.dir, "mars-1", "data", "shards")
        while not (done := wait(None, lambda: net.final("mars") == net.total(), 15)) and time.time() < began + env("PATIENCE", 145):
            kept = 0
            with contextlib.suppress(OSError):
                kept = sum(e.stat().st_size for e in os.scandir(shards))
            say("delivered %.0f MB; mars holds %d in order, keeps %.0f MB of shards and %.0f MB of history" % (
                net.counters("earth>mars")["counters"]["carried"]["bytes"] / 1e6, net.held("mars", "earth"), kept / 1e6, int(net.status("mars")["replica"]["history_bytes"]) / 1e6))
        stop.set()
        flapping.join()
        return not done, "after %.0f mission minutes and %.0f MB delivered, mars's final position is %d of %d; alarms %s" % (
            (time.time() - began) * SPEED / 60, net.counters("earth>mars")["counters"]["carried"]["bytes"] / 1e6, net.final("mars"), net.total(), net.own("mars")["alarms"])


main(case)
