# A paused leader gave a batch of only invalid rows a final position that had fallen

A model that tested the clients showed it: the outpost had shown position 53, and the old leader answered 3.
The cause, fix and test are in [batch-ids-lose-incarnation](batch-ids-lose-incarnation.md).
