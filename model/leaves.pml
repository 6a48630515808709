/*
 * How outposts leave (R22). Outposts 0 and 1 may both leave, and 2 stays. Some other outpost can be reached only through 0 or 1.
 * Each may pay each other once. A stream arrives in order, so an entry is held only after the payments before it.
 * A restore of a leaver may drop its announcement, while a farewell that answered it is kept.
 */
#include "properties.pml"

#define NOTHING_STRANDED 1 /* no payment reaches an outpost after its last entry */
#define STAYS_CONNECTED 2  /* two leavers don't cut a third outpost off */
#define ALL_CAN_LEAVE 4    /* no leaver waits for an entry that can never be written */

#define AWAIT_FAREWELLS 1  /* a leaver winds up only once every other outpost's farewell is final there */
#define NAME_THE_LEAVE 2   /* a farewell counts only for the announcement that it names */
#define CHECK_AGAIN 3      /* a leaver counts the earlier ones as gone, and waits if the rest would be cut off */
#define LAST_IS_FAREWELL 4 /* a last entry counts as a farewell to any other leaver */

#define AT(from, to) (2 * (from) + (to))

bool bottleneck, restored;
byte leave[2];     /* the announcement's place in the history, or 0 */
byte announced;
bool last[2];
bool knows[6];     /* the announcement is held */
byte payment[6];   /* 1 on its way, 2 final at the payee's outpost */
byte farewell[6];  /* the announcement that the latest one names */

#define ENDED(p) (p < 2 && last[p % 2])
#define SAID_FAREWELL(p, l) (farewell[AT(p, l)] == leave[l] || farewell[AT(p, l)] && !RULE(NAME_THE_LEAVE) || ENDED(p) && RULE(LAST_IS_FAREWELL))
/* A payment that followed an outdated farewell is not ordered before it. */
#define FINAL_FAREWELL(p, l) (SAID_FAREWELL(p, l) && (payment[AT(p, l)] != 1 || farewell[AT(p, l)] != leave[l] && !ENDED(p)))
#define CUTS_OFF(l) (bottleneck && leave[1 - l] && leave[1 - l] < leave[l])

#define PAIR(p, l) \
	STEP(!ENDED(p) && !knows[AT(p, l)] && !payment[AT(p, l)] -> payment[AT(p, l)] = 1) \
	STEP(payment[AT(p, l)] == 1 -> payment[AT(p, l)] = 2; check(NOTHING_STRANDED, !last[l])) \
	STEP(leave[l] && !ENDED(p) -> knows[AT(p, l)] = true; farewell[AT(p, l)] = leave[l]) \
	STEP(leave[l] && ENDED(p) -> check(ALL_CAN_LEAVE, SAID_FAREWELL(p, l)))

#define LEAVER(l) PAIR((1 - l), l) PAIR(2, l) \
	STEP(!leave[l] -> announced++; leave[l] = announced) \
	STEP(leave[l] && !last[l] && !restored -> restored = true; leave[l] = 0; knows[AT(1 - l, l)] = false; knows[AT(2, l)] = false) \
	STEP(leave[l] && (FINAL_FAREWELL((1 - l), l) && FINAL_FAREWELL(2, l) || !RULE(AWAIT_FAREWELLS)) && (!CUTS_OFF(l) || !RULE(CHECK_AGAIN)) -> \
		last[l] = true; check(STAYS_CONNECTED, !bottleneck || !last[1 - l]))

active proctype network() {
	d_step { readChecks() };
	if
	:: bottleneck = true
	:: skip
	fi;
end:	do
	LEAVER(0) LEAVER(1)
	od
}
