#!/usr/bin/env python3
"""A paid row gets another payer, and the run is repeated with that holder's token where the run's record is missing. The control shares the record."""
from clerklib import *


def case():
    with Net() as net:
        before = net.available("earth:9")
        for payer in (1, 2):
            net.must("token", "issue", "--account", f"earth:{payer}", "--out", f"{payer}.token")
            net.write("march.csv", f"reference,from,to,amount,memo\nr,earth:{payer},earth:9,1.00,March\n")
            net.show("pay", "--file", "march.csv", "--run", "march", "--token-file", f"{payer}.token", "--runs-dir", "runs" if CONTROL else f"machine{payer}")
        paid = net.available("earth:9") - before
        if not paid:
            raise SetUp("the first run paid nothing")
    return paid > 100, f"one reference of one run paid {paid / 100:.2f} for 1.00"


main(case)
