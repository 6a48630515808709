# A retired outpost's page showed an outage

A tester, a model, found this. Its cause, fix and tests are in [join-raises-false-alarms.md](join-raises-false-alarms.md).
