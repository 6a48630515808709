#!/usr/bin/env python3
"""A total into which the accounts were filled down is still paid, if no space follows the word or if it heads its section.
CONTROL=1 labels it "Total March", below its rows."""
from clerklib import *

HEAD, WAGES = "reference,from,to,amount,memo\n", "emp-001,{p},earth:18,310.00,Wage\nemp-002,{p},earth:19,100.00,Wage\n"
MORE = "emp-003,{p},earth:17,10.00,Wage\nemp-004,{p},earth:16,20.00,Wage\n"


def case():
    sheets = {label: (WAGES + label + ",{p},earth:19,410.00,\n", 41000) for label in (["Total March"] if CONTROL else ["total-march", "Total_March", "Total(March)", "Total\u00a0March", "TOTAL*"])}
    if not CONTROL:
        sheets["subtotals above their rows"] = ("Total A,{p},earth:18,410.00,\n" + WAGES + "Total B,{p},earth:17,30.00,\n" + MORE, 44000)
    wrong = []
    with Net() as net:
        for n, (name, (text, meant)) in enumerate(sheets.items(), 1):
            payer = f"earth:{n}"
            net.write("wages.csv", HEAD + text.format(p=payer))
            had, code = net.available(payer), net.run("pay", "--file", "wages.csv", "--run", f"r{n}").returncode
            if (paid := had - net.available(payer)) > meant:
                wrong.append(f"{name!r}: {paid / 100:.2f} for {meant / 100:.2f}, exit {code}")
    return bool(wrong), "; ".join(wrong) or "no total was paid"


main(case)
