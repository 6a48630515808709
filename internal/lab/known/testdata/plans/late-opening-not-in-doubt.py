#!/usr/bin/env python3
"""An outpost that first starts three days after `init`, and hears no peer, dates entries at the genesis, and must mark them `date_in_doubt`.
The trigger is that the entry opens an account. The control makes a payment."""
from net import *


def case():
    with Net(network_file(1, {"earth": 1, "mars": 1}, [("earth", "mars", "20m", "2 Mbit/s")]), {"earth:1": 1000, "mars:1": 1000, "mars:2": 0}) as net:
        net.cli("init", *net.files, "--base-port", os.environ.get("BASE_PORT", "0"))
        with open(net.dir + "/mars-1/faults.toml", "w") as f:
            f.write(f"version = 1\nclock_offset_ns = {3 * 86400 * SECOND}\n")
        net.up()
        genesis = net.call("mars", "GetPayment", id="mars-1")["entry"]["accepted_at"]
        if CONTROL:
            net.pay("a", "mars:1", "mars:2", 5)
        else:
            net.cli("account", "open", "mars", "--name", "Late")
        e = net.call("mars", "GetPayment", id="mars-3")["entry"]
        return e["accepted_at"] == genesis and not e["date_in_doubt"], f"{e['kind']} accepted at {e['accepted_at']} (genesis {genesis}), date_in_doubt {e['date_in_doubt']}"


main(case)
