#!/usr/bin/env python3
"""A cursor with no label, as the first two releases gave, is taken for another account, whose credit it skips.

The script takes the label off one of today's cursors. CONTROL=1 leaves it on."""
import base64
from net import *


def without_label(cursor):
    data = base64.urlsafe_b64decode(cursor + "==")[1:]
    for _ in range(10):  # the label's uvarints
        data = data[next(i for i, b in enumerate(data) if b < 128) + 1:]
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def case():
    with Net({"earth": 1, "mars": 1}, [("earth", "mars", "30s", "2 Mbit/s")], funded("earth", "mars")) as net:
        credit = pay(net, "credit", "mars:1", "mars:2", 100)["id"]
        until(lambda: look_up(net, "mars", credit) == "final", 30, "finality")
        cursor = net.must("mars", "GetAccountFeed", {"account": "mars:3"})["cursor"]
        page = submit(net, "mars", "GetAccountFeed", {"account": "mars:2", "cursor": cursor if CONTROL else without_label(cursor)})
        taken = page.get("outcome") != "error"
        return taken, "mars:3's cursor, given for mars:2, " + (f"gave {len(page.get('entries', []))} entries and no error" if taken else "got " + page["reason"])


main(case)
