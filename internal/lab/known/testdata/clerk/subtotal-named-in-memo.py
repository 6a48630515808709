#!/usr/bin/env python3
"""A subtotal into which accounts were filled down heads its section, and has the word only in its memo.
CONTROL=1 has the word in the reference."""
from clerklib import *

H = "reference,from,to,amount,memo\nemp-0,earth:1,earth:5,11.00,March\n"
TWO = "emp-1,earth:1,earth:2,200.00,March\nemp-2,earth:1,earth:3,300.00,March\n"
FILES = {"memo": "sales,earth:1,earth:2,500.00,Subtotal\n" + TWO,
         "control": "Subtotal sales,earth:1,earth:2,500.00,\n" + TWO}


def case():
    with Net(speed=60, delay="10s") as net:
        net.write("wages.csv", H + FILES["control" if CONTROL else "memo"])
        r = net.show("pay", "--file", "wages.csv", "--run", "march")
        paid = 10000000 - net.available("earth:1")
        return paid > 51100, f"exit {r.returncode}; {paid / 100:.2f} is paid, and the wages are 511.00"


main(case)
