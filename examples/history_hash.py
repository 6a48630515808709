#!/usr/bin/env python3
"""Recompute the history hash from an export, and print it as POSITION:HASH.

    meridian history --at mars --format jsonl | python3 history_hash.py earth-1 earth-2 luna mars ceres

The arguments are the outposts in the order of the network file, as `meridian
status` lists them. docs/formats/ledger.md describes the encoding.
"""
import calendar
import hashlib
import json
import struct
import sys
import time

KINDS = ["payment", "open", "deposit", "withdrawal", "freeze", "unfreeze", "cover", "release", "choice",
         "hold", "void", "close", "rename", "limit", "roster", "assign", "day_close", "request", "decline"]
OUTPOSTS = sys.argv[1:] or ["earth-1", "earth-2", "luna", "mars", "ceres"]


def nanoseconds(text):
    """Reads 2027-03-31T18:00:00.000000001Z. A datetime would drop the last three digits."""
    seconds, fraction = text.rstrip("Z").split(".")
    return calendar.timegm(time.strptime(seconds, "%Y-%m-%dT%H:%M:%S")) * 10**9 + int(fraction)


def account(text):
    if not text:
        return 0
    outpost, number = text.split(":")
    return OUTPOSTS.index(outpost) << 26 | int(number)


digest, position = hashlib.sha256(), 0
for position, line in enumerate(sys.stdin.buffer, start=1):
    entry = json.loads(line)
    if entry["position"] != position:
        sys.exit(f"line {position} has position {entry['position']}: the export must start at 1 and skip nothing")
    extra = bytes.fromhex(entry.get("extra", ""))
    memo = extra + entry["memo"].encode()
    digest.update(struct.pack(
        "<qqqIIBBH",
        nanoseconds(entry["stamp"]), nanoseconds(entry["accepted_at"]), int(entry["amount_minor"]),
        account(entry["from"]), account(entry["to"]),
        OUTPOSTS.index(entry["outpost"]), KINDS.index(entry["kind"]) + (128 if extra else 0), len(memo),
    ) + memo)
if position == 0:
    sys.exit("the export is empty, so there is nothing to check")
print(f"{position}:{digest.hexdigest()}")
