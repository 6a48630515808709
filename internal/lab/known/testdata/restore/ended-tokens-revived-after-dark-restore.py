#!/usr/bin/env python3
"""A restore ends a token, and the peer commits its closing. The link goes dark before the next status. A second restore with --keep-tokens revives the token.
CONTROL=1 lets the link go dark 4 s later."""
from net import *


def case():
    with Net({"earth": 1, "mars": 1}, [("earth", "mars", "2m", "2 Mbit/s")], funded("earth", "mars")) as net:
        gateway = net.must("mars", "IssueToken", {"role": "gateway"})

        def spend(key):
            a = submit(net, "mars", "Pay", {"key": key, "from": "mars:1", "to": "mars:2", "amount_minor": "1"}, gateway["secret"])
            return a["reason"] or a["outcome"]

        earth_log = lambda: open(net.dir + "/earth-1/log").read()
        net.run("backup", "create", "backup", "--replica", "mars/1")
        net.fault("kill", "mars")
        net.restore("mars", "backup")
        until(lambda: "Learn" in earth_log(), 60, "earth to learn the closing", 0.02)
        time.sleep(5 if CONTROL else 1)  # its answer is on the way
        net.fault("blackout", "mars")
        until(lambda: net.serving("mars"), 20, "mars to serve")
        first = spend("a")
        time.sleep(3)
        net.fault("kill", "mars")
        net.restore("mars", "backup", "--keep-tokens")
        net.fault("restore", "mars")
        net.await_restores()
        second = spend("b")
        return second == "accepted", f"after the first restore the token got {first}; after the second, {second}"


main(case)
