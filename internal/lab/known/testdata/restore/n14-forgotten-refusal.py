#!/usr/bin/env python3
"""A key that was refused after the last backup is accepted after a restore. CONTROL=1 makes the backup afterwards."""
from net import *


def case():
    with Net({"earth": 1, "mars": 1}, [("earth", "mars", "30s", "2 Mbit/s")], funded("earth", "mars") | {"mars:9": 0}) as net:
        if not CONTROL:
            net.run("backup", "create", "backup", "--replica", "mars/1")
        assert pay(net, "refused", "mars:9", "mars:1", 100)["outcome"] == "refused"
        if CONTROL:
            net.run("backup", "create", "backup", "--replica", "mars/1")
        net.fault("kill", "mars")
        net.restore("mars", "backup")
        net.await_restores()
        net.must("mars", "Deposit", {"key": "deposit", "account": "mars:9", "amount_minor": "100"})
        again = pay(net, "refused", "mars:9", "mars:1", 100)["outcome"]
        return again == "accepted", f"the refused key got {again}"


main(case)
