/*
 * How a group of two and two moves its vault (R27). takeover/ shows that one vault lets only one building take over, and this that only one vault is asked.
 * The log has only the commands that name the decider. Any replica may restart with either vault, and then replays its log.
 */
#include "properties.pml"

#define ONE_VAULT 1 /* the two buildings never claim in different vaults */

#define ONE_DECIDER 1   /* a claim is made only in the vault that the replica's state names */
#define PENDING_FIRST 2 /* between two deciders there is none */
#define REPLAY_FIRST 3  /* a replica applies all that it knows to be committed before it claims */
#define FURTHEST_LOG 4  /* the survivor with the further log claims */

#define COMMANDS 4 /* to a new vault, and back */

byte length, committed;
byte stored[4], durable[4], applied[4]; /* how much of the log each has, has on its disk as committed, and has applied */
bool left[2];                           /* by building */
byte claimed[2];                        /* the vault, from 1 */
byte restarts = 2;

/* Each move takes two commands. Which vault a replica reaches is left open, since it may restart with either. */
#define VAULT_AT(n) (((n) + 1) / 2 % 2 + 1)
#define DECIDES(n, vault) (VAULT_AT(n) == vault && ((n) % 2 == 0 || !RULE(PENDING_FIRST)) || !RULE(ONE_DECIDER))
#define HOLDERS ((stored[0] == length) + (stored[1] == length) + (stored[2] == length) + (stored[3] == length))

#define CLAIM(p, vault) \
	STEP(left[p / 2] && (stored[p] >= stored[p ^ 1] || !RULE(FURTHEST_LOG)) && (applied[p] >= durable[p] || !RULE(REPLAY_FIRST)) && DECIDES(applied[p], vault) -> \
		claimed[p / 2] = vault; check(ONE_VAULT, claimed[1 - p / 2] != 3 - vault))

/* The append that brings a command says that the one before is committed. */
#define REPLICA(p) CLAIM(p, 1) CLAIM(p, 2) \
	STEP(!left[p / 2] && stored[p] < length -> stored[p] = length; durable[p] = length - 1) \
	STEP(applied[p] < committed && applied[p] < stored[p] -> applied[p]++) \
	STEP(restarts && applied[p] -> restarts--; applied[p] = 0) \
	STEP(!left[p / 2] -> left[p / 2] = true)

active proctype group() {
	d_step { readChecks() };
end:	do
	REPLICA(0) REPLICA(1) REPLICA(2) REPLICA(3)
	STEP(length < COMMANDS && committed == length -> length++)
	STEP(committed < length && HOLDERS >= 3 -> committed = length)
	od
}
