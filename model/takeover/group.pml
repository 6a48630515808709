/*
 * Raft as one outpost runs it. Entries form one tree, and a log is named by its last entry.
 *
 * A request and its answer are one step. The leader counts the answers in a later step, so it may still count
 * what a replica has since forgotten. As in etcd's Raft, a change of members takes effect when it is applied.
 */
#define ENTRIES 15
#define LEAP 8 /* more terms than a scenario has elections */
#define ALL ((1 << N) - 1)
#define IN(set, n) ((set) >> (n) & 1)
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define MAJORITY(some, of) (2 * ones[(some) & (of)] > ones[of])
#define SAY(p) printf("%c%d ", 'A' + 2 * p / N, p + 1); printf

typedef Entry {
	short path;   /* a bit for itself and each entry before it */
	byte term, length;
	byte change;  /* the last change of members, up to and with this entry */
	byte voters;  /* as of that change */
	byte before   /* of a change: the change that its leader had in effect. A takeover names itself */
}
Entry entry[ENTRIES];
byte entries;

#define HAS(log, e) IN(entry[log].path, e)
#define BEHIND(x, y) (entry[x].term < entry[y].term || entry[x].term == entry[y].term && entry[x].length < entry[y].length)
#define COMPATIBLE(x, y) (HAS(x, y) || HAS(y, x))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* What a replica knows of its disk. */
#define DISK_CURRENT 0
#define DISK_BEHIND 1  /* it takes part, but doesn't campaign, and votes only for a log that has reached its floor */
#define DISK_UNSURE 2
#define DISK_FENCING 3 /* it has leapt, and waits for two peers to store the term */
#define DISK_EMPTY 4
#define GONE 5         /* burnt, stopped for good or halted */

/* Where a replica is in a takeover. */
#define TAKING_PART 0
#define LEFT 1
#define ABORTED 2

typedef Disk {
	byte term, log, commit;
	byte members;  /* the change that is in effect */
	byte admitted; /* the change that gave it its Raft id */
	byte count;    /* of takeovers */
	byte attempt, phase;
	bool voted
}
typedef Process {
	byte trust, role, votes;
	byte match[N]
}
Disk disk[N];
Process proc[N];

byte floor[N];   /* the furthest log that its peers have shown to a replica that is not current */
byte acked;      /* the last entry that any leader has committed */
byte standing;   /* the entry of a takeover that began without the vault, and that the vault has since let stand */
byte stale;      /* a bit for the replica that runs under a placement which a later one has replaced */
byte keepers;    /* those who have stored the later one */
byte pays, elections, changes; /* how many more may happen */
hidden byte ones[32], changeable, candidates, i, e, holders;

#define VOTERS(p) entry[disk[p].members].voters
#define TALK(p, q) (p != q && proc[p].trust != GONE && proc[q].trust != GONE && !(IN(stale, p) && IN(keepers, q)) && !(IN(stale, q) && IN(keepers, p)))
#define IN_RAFT(p) (proc[p].trust <= DISK_BEHIND && disk[p].phase == TAKING_PART)
#define KNOWS_ID(p, q) HAS(disk[p].members, disk[q].admitted)
#define REACHES(p, q) (IN_RAFT(q) && TALK(p, q) && KNOWS_ID(p, q) && (disk[p].count == disk[q].count || !RULE(SAME_COUNT)))

inline follow(p) {
	proc[p].role = FOLLOWER;
	proc[p].votes = 0;
	for (i : 0 .. N - 1) {
		proc[p].match[i] = 0
	}
}

inline enterTerm(p, newTerm) {
	if
	:: newTerm > disk[p].term -> disk[p].term = newTerm; disk[p].voted = false; follow(p)
	:: else
	fi
}

/* extend makes the entry numbered entries. */
inline extend(parent, newTerm) {
	entries++;
	entry[entries].path = entry[parent].path | 1 << entries;
	entry[entries].term = newTerm;
	entry[entries].length = entry[parent].length + 1;
	entry[entries].change = entry[parent].change;
	entry[entries].voters = entry[parent].voters
}

inline propose(p) {
	extend(disk[p].log, disk[p].term);
	disk[p].log = entries;
	proc[p].match[p] = entries;
	SAY(p)("proposes entry %d in term %d\n", entries, disk[p].term)
}

#define CAN_CHANGE(p) (proc[p].role == LEADER && changes && entry[disk[p].log].change == disk[p].members && entry[disk[p].commit].term == entry[disk[p].log].term)

inline proposeChange(p, next) {
	changes--;
	propose(p);
	entry[entries].change = entries;
	entry[entries].voters = next;
	entry[entries].before = disk[p].members;
	SAY(p)("makes that a change to the voters %x\n", entry[entries].voters)
}

/* The first election after a takeover is outside the scenario's limit. It alone has a pre-vote, which elsewhere would only rule runs out. */
#define UNLOGGED(p) (disk[p].count && entry[disk[p].members].before == disk[p].members && disk[p].members && !HAS(disk[p].log, disk[p].members))
#define JUST_TOOK_OVER(p) (UNLOGGED(p) && disk[p].term == entry[disk[p].members].term)
#define PARTNER(p, q) (p != q % N && IN(VOTERS(p), q % N) && REACHES(p, q % N))
#define WINS_PRE_VOTE(p) (ones[VOTERS(p)] == 1 || PARTNER(p, 0) || PARTNER(p, 1) || PARTNER(p, 2) || PARTNER(p, 3) || PARTNER(p, 4))
#define CAN_CAMPAIGN(p) ((JUST_TOOK_OVER(p) -> WINS_PRE_VOTE(p) : elections && IN(candidates, p)) && proc[p].trust == DISK_CURRENT && IN_RAFT(p) && proc[p].role != LEADER && IN(VOTERS(p), p) && KNOWS_ID(p, p))

/* A new leader's first entry counts as a payment. After a takeover it also puts the pair in the log. */
inline countVotes(p) {
	if
	:: MAJORITY(proc[p].votes, VOTERS(p)) ->
		check(NOTHING_LOST, !UNLOGGED(p) || HAS(disk[p].log, acked));
		proc[p].role = LEADER;
		proc[p].votes = 0;
		propose(p);
		if
		:: UNLOGGED(p) ->
			entry[entries].path = entry[entries].path | 1 << disk[p].members;
			entry[entries].change = disk[p].members;
			entry[entries].voters = VOTERS(p)
		:: else
		fi
	:: else
	fi
}

inline campaign(p) {
	elections = elections - !JUST_TOOK_OVER(p);
	disk[p].term++;
	disk[p].voted = true;
	proc[p].role = CANDIDATE;
	proc[p].votes = 1 << p;
	SAY(p)("campaigns in term %d\n", disk[p].term);
	countVotes(p)
}

#define SHORTER(p, q) (entry[disk[p].log].length < entry[disk[q].log].length)
#define LACKS(p, q) (UNLOGGED(q) && !RULE(BY_TERM_FIRST) -> SHORTER(p, q) : BEHIND(disk[p].log, disk[q].log) && (RULE(BOTH_LOGS) || !UNLOGGED(q)))
#define GRANTS(q, p) (!disk[q].voted && !LACKS(p, q) && !BEHIND(disk[p].log, floor[q]))
#define CAN_ASK(p, q) (proc[p].role == CANDIDATE && IN(VOTERS(p), q) && REACHES(p, q) && (disk[p].term > disk[q].term || disk[p].term == disk[q].term && GRANTS(q, p)))

inline ask(p, q) {
	enterTerm(q, disk[p].term);
	if
	:: GRANTS(q, p) ->
		SAY(q)("votes for %d\n", p + 1);
		disk[q].voted = true;
		proc[p].votes = proc[p].votes | 1 << q;
		countVotes(p)
	:: else -> SAY(q)("refuses %d\n", p + 1)
	fi
}

#define CAN_APPEND(p, q) (proc[p].role == LEADER && disk[p].term >= disk[q].term && REACHES(p, q) && \
	(proc[p].match[q] != disk[p].log || !HAS(disk[q].log, disk[p].log) || !HAS(disk[q].commit, disk[p].commit) && entry[disk[p].commit].change))

inline append(p, q) {
	enterTerm(q, disk[p].term);
	follow(q);
	disk[q].voted = true; /* as good as true, since the term has its leader */
	disk[q].log = (HAS(disk[q].log, disk[p].log) -> disk[q].log : disk[p].log);
	disk[q].commit = MAX(disk[q].commit, disk[p].commit);
	disk[q].members = MAX(disk[q].members, entry[disk[q].commit].change);
	proc[p].match[q] = disk[p].log;
	SAY(q)("stores %d's log up to entry %d, committed up to %d\n", p + 1, disk[p].log, disk[p].commit);
	catchUp(q)
}

#define HOLDS(p, q, n) ((proc[p].match[q % N] >= n) << q % N)
#define HOLDERS(p, n) (HOLDS(p, 0, n) | HOLDS(p, 1, n) | HOLDS(p, 2, n) | HOLDS(p, 3, n) | HOLDS(p, 4, n))
#define CAN_COMMIT(p, n) (n > disk[p].commit && entry[n].term == disk[p].term && MAJORITY(HOLDERS(p, n), VOTERS(p)))

inline commitUpTo(p, n) {
	e = n;
	SAY(p)("commits entry %d\n", e);
	check(ONE_HISTORY, COMPATIBLE(e, acked));
	check(ONE_SIDE, COMPATIBLE(e, standing));
	check(VAULT_AGREES, COMPATIBLE(e, shipped));
	check(NEVER_TAKES_OVER, disk[p].count < goal || !goal);
	check(NEVER_GOES_ON, checked != NEVER_GOES_ON || disk[p].count || disk[p].term <= LEAP);
	acked = (HAS(acked, e) -> acked : e);
	disk[p].commit = e
}

inline applyChange(p) {
	for (i : 0 .. N - 1) { /* what a replaced id acknowledged no longer counts */
		proc[p].match[i] = (MAX(asked[i], disk[i].admitted) == entry[disk[p].commit].change -> 0 : proc[p].match[i])
	}
	disk[p].members = entry[disk[p].commit].change;
	SAY(p)("applies the change in entry %d\n", disk[p].members);
	if
	:: !IN(VOTERS(p), p) -> follow(p)
	:: else
	fi
}

#define RAFT_WITH(p, q) \
	STEP(CAN_ASK(p, q) -> ask(p, q)) \
	STEP(CAN_APPEND(p, q) -> append(p, q)) \
	STEP(CAN_COMMIT(p, proc[p].match[q]) -> commitUpTo(p, proc[p].match[q])) \
	STEP(IN(changeable, q) && CAN_CHANGE(p) && proc[q].trust != DISK_EMPTY && disk[q].count == disk[p].count -> proposeChange(p, VOTERS(p) ^ 1 << q))

/* A leader ships to a new vault only after a read barrier. */
#define FOLLOWS(p, q) ((p == q % N || disk[q % N].term <= disk[p].term && REACHES(p, q % N)) << q % N)
#define CAN_SHIP(p) (emptied && proc[p].role == LEADER && entry[disk[p].commit].term == disk[p].term && \
	MAJORITY(FOLLOWS(p, 0) | FOLLOWS(p, 1) | FOLLOWS(p, 2) | FOLLOWS(p, 3) | FOLLOWS(p, 4), VOTERS(p)))

/* A change that keeps the voters marks a slot, or clears the mark. */
#define RAFT(p) \
	STEP(proc[p].role == LEADER && pays -> pays--; propose(p)) \
	STEP(CAN_CHANGE(p) -> proposeChange(p, VOTERS(p))) \
	STEP(CAN_SHIP(p) -> emptied = false; claims = (RULE(RESTATE_THE_CLAIMS) -> MAX(claims, disk[p].count) : claims); SAY(p)("ships to the new vault\n")) \
	STEP(CAN_CAMPAIGN(p) -> campaign(p)) \
	STEP(proc[p].role == LEADER && entry[disk[p].commit].change > disk[p].members -> applyChange(p))
