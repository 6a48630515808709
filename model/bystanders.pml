/*
 * How a closing treats an outpost that is joining or leaving (R22). It has no vote, so closing.pml leaves it out, but it copies the lost stream.
 * The closer gathers that stream from a member and from the bystander. Reports can be old, and either may stay dark for any time.
 * Counts run from 0 to MOST. A report is kept as the count that it gave, and whether it was written after its sender had heard of the restore.
 */
#include "properties.pml"

#define KEEPS_COPIES 1    /* the cut keeps all that any outpost held at the loss, unless an operator has excused it */

#define ASK_BYSTANDERS 1  /* the closer waits for the bystander's report */
#define SINCE_THE_LOSS 2  /* which must echo the restored outpost's rank */
#define TAKE_ITS_COPY 3   /* and for the entries that the report lists */
#define NO_TIMEOUT 4      /* only an operator ends that wait */

#define MEMBER 0
#define BYSTANDER 1
#define MOST 2

byte written, gathered;
byte held[2], heldAtLoss[2], told[2];
bool heard[2], knowsOfLoss[2], current[2];
bool lost, excused, proposed;

#define ANSWERED(p) (current[p] && gathered >= told[p])
#define ASKED (excused || !RULE(ASK_BYSTANDERS) || !RULE(NO_TIMEOUT) && !current[BYSTANDER] || \
	heard[BYSTANDER] && (current[BYSTANDER] || !RULE(SINCE_THE_LOSS)) && (gathered >= told[BYSTANDER] || !RULE(TAKE_ITS_COPY)))

#define HOLDER(p) \
	STEP(held[p] < written && !lost -> held[p]++) \
	STEP(held[p] < held[1 - p] -> held[p]++) \
	STEP(lost -> knowsOfLoss[p] = true) \
	STEP(heard[p] = true; told[p] = held[p]; current[p] = knowsOfLoss[p]) \
	STEP(lost && gathered < held[p] -> gathered++)

active proctype network() {
	d_step { readChecks() };
end:	do
	HOLDER(MEMBER) HOLDER(BYSTANDER)
	STEP(!lost && written < MOST -> written++)
	STEP(!lost -> lost = true; heldAtLoss[MEMBER] = held[MEMBER]; heldAtLoss[BYSTANDER] = held[BYSTANDER])
	STEP(lost -> excused = true)
	STEP(lost && !proposed && ANSWERED(MEMBER) && ASKED -> proposed = true;
		check(KEEPS_COPIES, gathered >= heldAtLoss[MEMBER] && (excused || gathered >= heldAtLoss[BYSTANDER])))
	od
}
