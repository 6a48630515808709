/*
 * How one account's advised credits (R15) and its arrived ones (R21) add up. The closing model spends one credit
 * at a time and takes the union of the two sets for granted. The ledger keeps only sums, so this model checks those.
 *
 * Two streams each pay the account twice, at any stamps. Each credit's amount is a digit of its own in base 4, so a
 * sum shows how often it has counted each credit. Advices of any stamp arrive in any order. Old disks may have forked
 * stream 0, so that the receiver holds a branch whose first entry pays nothing, and whose second is the first one's retry.
 */
#include "properties.pml"

#define STAYS_SPENDABLE 1 /* an account is credited with all that was ever called spendable */
#define COUNTED_ONCE 2    /* no credit counts twice, even if it was paid again from old disks */

#define ADD_LATER 1     /* a credit that arrives is added to the advice that it follows */
#define RESUM_LATER 2   /* an advice that arrivals have overtaken comes with the sum of those beyond it */
#define COMPARE_CHAINS 3 /* either needs the advice's chain of that stream to be the receiver's */

byte stamp[4];   /* entry n of stream s, from 0, is 2 * s + n */
bool begun, forked, stopped;
byte cursor[2];  /* the entries that have cleared on arrival */
byte reached;    /* all up to this stamp is final */
short final, arrived;
short advised, later;
byte through;    /* the stamp of the account's advice, or 0 */
byte told;       /* the credits that were ever called spendable */
hidden byte e;

#define PAID(e) (1 << 2 * (e))
#define HELD(e) (forked && e < 2 -> (e) * PAID(0) : PAID(e))
#define HAS_ARRIVED(e) ((e) % 2 < cursor[(e) / 2])
#define UP_TO(e, t) ((stamp[e] <= t) * PAID(e))
#define TOTAL(t) (UP_TO(0, t) + UP_TO(1, t) + UP_TO(2, t) + UP_TO(3, t))
#define CREDITED (advised + later > final + arrived -> advised + later : final + arrived)

inline addLater(x) {
	stopped = stopped || RULE(COMPARE_CHAINS) && forked && x < 2 && stamp[0] <= through;
	later = later + HELD(x)
}

inline arrive(s) {
	e = 2 * s + cursor[s];
	cursor[s]++;
	arrived = arrived + HELD(e);
	told = told | HELD(e);
	if
	:: RULE(ADD_LATER) && through && stamp[e] > through -> addLater(e)
	:: else
	fi
}

inline advise(t) {
	told = told | TOTAL(t);
	if
	:: t >= through && TOTAL(t) != (through -> advised : final) ->
		through = t;
		advised = TOTAL(t);
		later = 0;
		for (e : 0 .. 3) {
			if
			:: RULE(RESUM_LATER) && HAS_ARRIVED(e) && stamp[e] > t -> addLater(e)
			:: else
			fi
		}
	:: else
	fi
}

#define AWAITED(e) (stamp[e] == reached + 1 && !HAS_ARRIVED(e))

inline finalize() {
	reached++;
	for (e : 0 .. 3) {
		final = final + (stamp[e] == reached) * HELD(e);
		arrived = arrived - (stamp[e] == reached) * HELD(e)
	}
	if
	:: through <= reached ->
		stopped = stopped || final < advised;
		through = 0;
		advised = 0;
		later = 0
	:: else
	fi
}

#define RUNS (begun && !stopped)
#define RAISE(x) STEP(!begun && stamp[x] < 4 -> stamp[x]++)
#define ADVISE(t) STEP(RUNS && t >= reached -> advise(t))

active proctype receiver() {
end:	do
	RAISE(0) RAISE(1) RAISE(2) RAISE(3)
	STEP(!begun && stamp[0] && stamp[0] < stamp[1] && stamp[2] && stamp[2] < stamp[3] -> readChecks(); begun = true)
	STEP(!begun -> forked = true)
	STEP(RUNS && cursor[0] < 2 -> arrive(0))
	STEP(RUNS && cursor[1] < 2 -> arrive(1))
	ADVISE(1) ADVISE(2) ADVISE(3) ADVISE(4)
	STEP(RUNS && reached < 4 && !AWAITED(0) && !AWAITED(1) && !AWAITED(2) && !AWAITED(3) -> finalize())
	STEP(RUNS -> check(STAYS_SPENDABLE, forked || CREDITED == told))
	STEP(RUNS -> check(COUNTED_ONCE, (CREDITED & ~TOTAL(4)) == 0))
	od
}
