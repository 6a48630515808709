# A very slow contact was taken for darkness

**Found by** a tester (a model). In a rightly planned contact of 1.5 kbit/s to Luna, 5 kB of payments never became final, and the link changed between lit and dark 41 times.

**Cause.** A receiver worked out its time for darkness once, from the network file's rate. That gave 5 s, and one datagram took 7. Each pause cleared the stripe that was arriving.

**Fix.** It works that time out again from the pace in each beacon, if that is below the file's. The beacon serves better than the plan, which the receiver may not have yet.

**Test.** `TestAVerySlowContactIsNotTakenForDarkness`. The script is final in 35 s, as its control is.

**Cost.** In such a contact an outage is noticed after up to 30 s.
