# `final_at_payee` was true too early, during another outpost's restore

A model that checked a record of clients' requests found it. It has the cause, fix and tests of [final-at-payee-early](final-at-payee-early.md).
