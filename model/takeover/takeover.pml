/*
 * A model of one outpost's Raft group through takeovers and power cuts (R27). journal/takeover-model.md has the protocol in words.
 *
 * The first half of the N replicas, of which there are 3 to 5, are in building A, and the rest in B. A scenario says what may happen and how often,
 * and Spin tries every order. A replica that is cut off or paused is one that takes no step for a while.
 */
#include "properties.pml"

#define ONE_HISTORY 1      /* all that is ever committed lies on one log, so no acknowledged entry is replaced and no two sides differ */
#define NOTHING_LOST 2     /* the first leader after a takeover has every acknowledged entry */
#define ONE_SIDE 4         /* once the vault has let a takeover stand, nobody commits against it, even if the operator's word was false */
#define VAULT_AGREES 8     /* nobody commits against what the vault had, even if an operator vouched for an old disk */
#define NEVER_TAKES_OVER 16 /* must break, to show that a group commits after as many takeovers as the scenario's goal */
#define NEVER_GOES_ON 32   /* must break, to show that three of four commit after a leap */

/* The rules. */
#define AS_DESIGNED 0          /* none is left out */
#define LEAVE_FIRST 1          /* a survivor leaves the old group before it shows its log */
#define LEAVE_DURABLY 2
#define BOTH_LOGS 3            /* the first election compares the logs, as any other does */
#define BY_TERM_FIRST 4
#define WHOLE_TAIL 5
#define MEMBERS_SINCE 6        /* the survivors meet every majority of each membership since the last entry known to be committed */
#define MEMBERS_BEFORE 7       /* and of the one before that */
#define CURRENT_DISKS 8
#define INTACT_DISKS 9
#define ONLY_IF_ABSENT 10
#define KEYED_BY_COUNT 11      /* and not by membership */
#define NEVER_PRUNED 12
#define CHECK_THE_MARKS 13
#define ONLY_ON_WORD 14        /* without the vault, the other side must be stopped for good */
#define WORD_COVERS_THE_PAST 15 /* and must never have taken over */
#define CLAIM_LATER 16
#define HALT_IF_LOST 17
#define REPEAT_THE_CLAIM 18
#define ABORT_BEFORE_VOTING 19
#define ABORT_DURABLY 20       /* before the void is sent */
#define ABORT_ALONE 21         /* and not only both together, before either has stored the membership */
#define VOID_THE_CLAIM 22
#define VOID_EVEN_IF_ABSENT 23
#define RECHECK_THE_CLAIM 24   /* a disk with no witness and an unfinished takeover waits for a vouch */
#define SAME_COUNT 25          /* replicas with different counts of takeovers ignore each other's Raft messages */
#define MATE_OR_VAULT 26       /* a disk with no witness asks the vault, unless the other in its building is current */
#define NOT_EMPTY 27           /* from here on, the rules for going on with three of four */
#define LEAP_THE_TERMS 28
#define FENCE_THE_PEERS 29     /* both peers store the leap, and then show their logs again */
#define NO_LATER_CLAIM 30
#define RECORD_THE_START 31    /* the vault keeps the placement in place of the fourth replica */
#define ONLY_AMONG_FOUR 32
#define KEPT_BY_TWO 33         /* the placement settles on two peers */
#define REACH_THE_MARKS 34     /* one of the three logs has all that the vault has */
#define RESTATE_THE_CLAIMS 35  /* a leader writes its claims to a new vault before it ships there */
#define EMPTY_IS_SILENT 36     /* and until then that vault gives no answer */

byte shipped;  /* the last entry that the vault had before any claim, or any start of three of four */
byte asked[N]; /* the change that would admit a wiped replica */
byte moved;    /* the replica, from 1, that runs on a copy while its first process is cut off */
byte gone;     /* the replicas that have burnt */
byte ships;
byte vaults;   /* how many more times the vault may be replaced by an empty one */
bool emptied;  /* nothing has been shipped to it since */
#define ANSWERS (!emptied || !RULE(EMPTY_IS_SILENT))
bool begun;
hidden byte goal, finishes, leaders, hasty;

#include "group.pml"
#include "claims.pml"
#include "disks.pml"

c_code {
	/* readSet reads replicas' numbers, such as 12 for the first two. */
	static int readSet(const char *name, int otherwise) {
		int set = 0;
		for (const char *c = getenv(name); c && *c; c++)
			set |= 1 << (*c - '1');
		return getenv(name) ? set : otherwise;
	}
}

inline begin() {
	readChecks();
	c_code {
		for (int set = 0; set <= ALL; set++)
			ones[set] = __builtin_popcount(set);
		survivors[1] = readSet("first", 0), survivors[2] = readSet("second", 0), survivors[3] = readSet("third", 0);
		now.entry[0].voters = readSet("voters", ALL), leaders = readSet("leader", ALL), changeable = readSet("changing", 0);
		candidates = readSet("candidates", ALL), faulty = readSet("faulty", ALL), burns = readSet("burns", 0), forgets = readSet("forgets", 0);
		now.pays = readNumber("pays", 0), now.elections = readNumber("elections", 0), now.changes = readNumber("changes", 0);
		now.kills = readNumber("kills", 0), now.reboots = readNumber("reboots", 0), now.cuts = readNumber("cuts", 0);
		now.rollbacks = readNumber("rollbacks", 0), now.copies = readNumber("copies", 0), atOnce = readNumber("atOnce", 1);
		now.wipes = readNumber("wipes", 0), now.moves = readNumber("moves", 0), now.ships = readNumber("ships", 0);
		now.vaults = readNumber("vaults", 0), now.aborts = readNumber("aborts", 0), now.losses = readNumber("losses", 0);
		three = readNumber("three", 0), vouches = readNumber("vouch", 0), word = readNumber("word", 0);
		goal = readNumber("goal", 0), finishes = readNumber("finishes", 0), hasty = readNumber("hasty", 0);
	}
	entry[0].path = 1;
	for (i : 0 .. N - 1) {
		disk[i].term = 1;
		disk[i].voted = true
	}
	begun = true
}

active [N] proctype replica() {
	byte me = _pid % N;
end:	do
	RAFT(me) DISK(me)
	od
}

active [N * N] proctype pair() {
	byte me = _pid / N - 1, peer = _pid % N;
end:	do
	RAFT_WITH(me, peer) DISK_WITH(me, peer)
	od
}

active [N] proctype survivor() {
	byte me = _pid % N;
end:	do
	SURVIVOR(me, 1) SURVIVOR(me, 2) SURVIVOR(me, 3)
	od
}

/* Some group could serve: a majority of it takes part, one of those may campaign, and the vault has no other side's claim.
   Once a pair has begun to vote, the loss of one of the two is an ordinary lost majority. */
inline checkFinished() {
	from = false;
	for (e : 0 .. N - 1) {
		holders = 0;
		for (i : 0 .. N - 1) {
			holders = holders | (IN_RAFT(i) && disk[i].count == disk[e].count) << i
		}
		from = from || proc[e].trust == DISK_CURRENT && IN_RAFT(e) && MAJORITY(holders, VOTERS(e)) && claims == disk[e].count;
		from = from || disk[e].count && disk[e].term > entry[disk[e].members].term && gone & VOTERS(e)
	}
	check(CAN_FINISH, from)
}

#define LEADS(p) STEP(p < N && IN(leaders & entry[0].voters, p) -> proc[p % N].role = LEADER; SAY(p)("leads in term 1\n"))

/* Nothing else moves until this has begun, since every limit is 0 and nobody leads. */
active proctype world() {
	atomic {
		d_step { begin() };
		if
		LEADS(0) LEADS(1) LEADS(2) LEADS(3) LEADS(4)
		fi
	}
end:	do
	VAULT(1) VAULT(2) VAULT(3)
	STEP(ships && !claims && acked -> ships--; shipped = acked; printf("V has the log up to entry %d\n", shipped))
	STEP(vaults -> vaults--; emptied = true; claims = 0; holder = 0; shipped = 0; moveRecorded = false; printf("V is replaced\n"))
	STEP(cuts -> cutPower(); gone = burns; stop(burns))
	STEP(!cuts && gone != burns -> gone = burns; stop(burns))
	/* Every step uses up a limit or makes progress, so each run ends. It must not end stranded. */
	:: finishes && timeout -> d_step { checkFinished(); skip }; break
	od
}
