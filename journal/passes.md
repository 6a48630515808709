# Following a contact plan

A link with no plan takes every gap between passes for an outage. It cycles its backlog into the dark, where
94% of its bytes went with 8-hour passes, and it takes the end of each pass for lost.
[Links](../docs/formats/links.md#with-a-contact-plan) has the rules that replace this. Figures are mission time from
the link simulation described in [repair](repair.md), one run each.

## The measure

Every ten seconds the simulation notes how long each stream is, and then when each outpost holds all of that. The
**excess** is how much later this is than the actual contacts allow, taken moment by moment. The bound
(`internal/link/bound_test.go`) shares only the file reader with the product. It is the later of two times: when light could have
come from every outpost, waiting at relays, and when the entries could have passed Mars's links at 4.8 bytes each, with no
headers and no loss. A run fails if it beats the bound.

## Thirty days of Mars contacts

The files are the planned and actual contacts of the CCSDS DTN reference scenario "Mars communication" v1.0.1
(esa/ccsds-dtn-reference-scenarios, CC BY 4.0), which are not in this repository. The links have 1 Mbit/s to Mars and 4 back.
Two passes never happen, one ends four minutes early, and three have dropouts of seconds. The outposts get only the planned file.

The network is the reference one at 400 payments a second and 2% loss, with one ground station at each Earth outpost. The channel
between Mars and Ceres is removed, since it would carry everything round the gaps. The 30 days were run as three parts, each
starting with no backlog and taking about 17 minutes:

    go test -tags long -timeout 2h -v -run FullContacts ./internal/link \
        -args -contacts PLANNED.csv -actual-contacts ACTUAL.csv -from-day 10 -days 10

| p99 excess at | Days 0 to 10 | 10 to 20 | 20 to 30 | Moments over 5 minutes, of 259,197 |
|---|---|---|---|---|
| Mars | 134 s | 136 s | 135 s | 39 |
| Ceres | 74 s | 76 s | 72 s | 21 |
| The worst of Earth and Luna | 33 s | 33 s | 31 s | 20 |

The worst moment is 7.3 hours late. An entry takes a few seconds to be committed and sent, so one made at the very end of a pass waits
a whole gap that the bound doesn't. We did not trace each late moment to that.

Mars's links carried 42.6 GB, of which 2.0% went into the dark. In the last ten days, when no pass is missed, it was 0.45%.
With one 8-hour pass a day (`TestFullDailyPasses`) it is 0.15% on earth-1>mars, and the worst p99 excess is 101 s.

The entries themselves are 5 GB. A link spends a pass's spare room on repeats and parity, above all until the first report comes. That makes a
start two minutes late cost under a minute and a half, where waiting to be told would cost a light time. A station that pays by the byte would
want less of it.

## Routes

Both designs were built. The test has Mars and Earth joined through Luna, by one-way passes that are never up together, and a
direct link whose next pass is hours away (`TestRelayBetweenPassesThatNeverMeet`).

| Design | Median excess at Earth | p99 |
|---|---|---|
| A link in a gap counts as dark (86a4a64, "Pace links by the contact plan, and route round gaps as if dark") | 60 min | 60 min |
| **Paths are compared by how recently their data left its origin** | 25 s | 25 s |

The first design ranks paths by how many of their links are dark now. Luna then thinks that the direct link is the better one, and holds Mars's entries
back until a report shows that they have not come, which takes another round of passes. With two ground stations in turn the designs were equal (p99 of 29 and 30 s).

We did not build the usual forward search, for the earliest arrival of an entry made now. It answers the wrong question at a relay, whose
entries left their origin hours ago by contacts that are over. The backward search needs no record of when each entry came. Equally fresh paths all
send, since otherwise each could leave the work to the other.

## Each rule switched off

These use passes of minutes and a light time of 3 minutes.

| Rule | Case | With it | Without |
|---|---|---|---|
| A stripe takes at most a third of what is left of its pass | A backlog of four passes of 30 s | 13 min | Not done in an hour |
| What left while the opposite link missed its pass is taken as lost | A missed pass, p99 excess at Mars | 62 s | 82 s |

We expected the second rule to save a round trip. It saves much less, because the repeats at the start of a pass bring the same entries. It only puts
them ahead of the gap's own entries, which would otherwise all wait behind the hole.

## Wrong plans

`TestAWrongPlanCostsOnlyTime`, with passes of 15 minutes in every 40. The bound knows the truth.

| The truth | p99 excess at Mars |
|---|---|
| As planned | 32 s |
| A pass ends 5 minutes early, or 20 s early | 40 s, 39 s |
| A pass starts 2 minutes late | 85 s |
| The delay is double | 33 s |
| A pass runs on through the gap | 5.9 min |
| An unannounced pass | 7.3 min |
| Every pass is 20 minutes later | 8.4 min |
| The rate is half | 47 min |

A link that is lit in a gap can't be known sooner than a light time, unless the backlog is sent blind, which is what the plan is there to stop.
Half the rate is the worst case: every stripe of the first backlog is lost, and that pass is over before it is made up. A measured rate is therefore kept for later
contacts that state the same rate. If it were forgotten at each one, a plan that always overstates would never deliver in passes shorter than a round trip.

## A plan that stays wrong

A link used to be used in a gap only while it was heard there. With passes of 15 minutes that all came 20 late, and 22 minutes of light time, each was over before it was heard,
and nothing was ever final. The tests had missed it with their light time of 3 minutes. Now one such sighting sets the plan's gaps aside until a whole gap has been dark, which also
removed the cases for light in a gap from routes and flights. A plan that states too low a rate is still obeyed, since only sending more could show that it is wrong.
