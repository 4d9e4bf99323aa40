/*
 * Boot IDs (I3, I14). Voter 0 collects promises, which stand for acknowledgments of one entry or votes in one
 * term. Its clock has stopped, so it may receive them at any time. Voters 1 and 2 are a zone that is rolled
 * back. See README.md.
 */
#define VOTER_COUNT 5
#define MAJORITY 3
#define BIT(voter) (1 << (voter))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

/* Sets of voters. A voter is bound if its disk or its floor holds the promise. */
byte bound = BIT(0), recovering, has_responded, in_flight, counted = BIT(0);
/* A voter restarts once, so a vector of boot IDs is the set of voters that are known to have restarted. */
byte boot_ids[VOTER_COUNT], response_boot_ids[VOTER_COUNT];
byte reporters[VOTER_COUNT];
bool has_resigned, is_decided;

inline merge_boot_ids(receiver, received) {
#ifndef WITHOUT_I3_RESIGNATION
	has_resigned = has_resigned || receiver == 0 && (received & ~boot_ids[0] & counted) != 0;
#endif
#ifndef WITHOUT_I3_REPORT_DISCARD
	reporters[receiver] = reporters[receiver] & ~(received & ~boot_ids[receiver]);
#endif
	boot_ids[receiver] = boot_ids[receiver] | received
}

#ifdef WITHOUT_I3_BOOT_VECTOR
#define STAMP(v) (boot_ids[v] & BIT(v))
#else
#define STAMP(v) boot_ids[v]
#endif

#ifdef WITHOUT_I3_BOOT_CHECK
#define IS_CURRENT(v) true
#else
#define IS_CURRENT(v) ((boot_ids[0] & ~response_boot_ids[v] & BIT(v)) == 0)
#endif

#define POLL(w) d_step { \
	w != self && (recovering & BIT(self)) && !(recovering & BIT(w)) && !(reporters[self] & BIT(w)) -> \
	merge_boot_ids(w, BIT(self)); merge_boot_ids(self, boot_ids[w]); \
	reporters[self] = reporters[self] | BIT(w); bound = bound | (bound >> w & 1) << self }

proctype follower(byte self) {
	do
	:: d_step {
		!((recovering | has_responded | in_flight) & BIT(self)) ->
		bound = bound | BIT(self); has_responded = has_responded | BIT(self); in_flight = in_flight | BIT(self);
		response_boot_ids[self] = STAMP(self)
	}
	:: d_step {
		(in_flight & BIT(self)) && IS_CURRENT(self) ->
		merge_boot_ids(0, response_boot_ids[self]);
		counted = counted | BIT(self); in_flight = in_flight & ~BIT(self); response_boot_ids[self] = 0;
		is_decided = is_decided || !has_resigned && COUNT(counted) >= MAJORITY
	}
	:: d_step { in_flight & BIT(self) -> in_flight = in_flight & ~BIT(self); response_boot_ids[self] = 0 }
	:: d_step {
		self <= 2 && !(boot_ids[self] & BIT(self)) ->
		boot_ids[self] = BIT(self); recovering = recovering | BIT(self);
		bound = bound & ~BIT(self); has_responded = has_responded & ~BIT(self)
	}
	:: POLL(0) :: POLL(1) :: POLL(2) :: POLL(3) :: POLL(4)
	:: d_step { COUNT(reporters[self]) >= MAJORITY -> recovering = recovering & ~BIT(self); reporters[self] = 0 }
	od
}

init {
	atomic { run follower(1); run follower(2); run follower(3); run follower(4) }
	do
	:: d_step { is_decided -> assert(COUNT(bound | recovering) >= MAJORITY) }
	od
}
