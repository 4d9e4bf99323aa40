/*
 * The floor of restart recovery (I3), with nine voters in zones a, b and c. Five voters have committed a
 * write. Then all of zone a is rolled back, and zones b and c may restart, start late or lose voters.
 * Zones a and b may be partitioned from each other. See README.md.
 */
#define VOTER_COUNT 9
#define MAJORITY 5
#define ZONE(voter) ((voter) / 3)
#define ZONE_A 0
#define ZONE_B 1

/* Log positions, and a floor that is not yet known. */
#define OLD 0
#define WRITE 1
#define SUFFIX 2
#define RECOVERING 3

byte last[VOTER_COUNT], vote_floor[VOTER_COUNT];
/* Zone b loses its voters from the first, which has the most current log, and zone c from the last. */
byte down_in_b, down_in_c;
/* Zone b does not answer yet, but will within the absence timeout. */
bool is_b_starting;
bool is_partitioned;

hidden byte voter, other, supporter_count, answer_count, highest, bound, eligible_counts[3];
hidden byte is_holder_up, can_elect, can_progress;

#define IS_DOWN(v) ((v) >= 3 && (v) < 3 + down_in_b || (v) >= VOTER_COUNT - down_in_c)
#define IS_RUNNING(v) (!IS_DOWN(v) && !(is_b_starting && ZONE(v) == ZONE_B))
#define ARE_CONNECTED(v, w) (IS_RUNNING(v) && IS_RUNNING(w) && !(is_partitioned && ZONE(v) + ZONE(w) == ZONE_A + ZONE_B))

#ifdef WITHOUT_I3_RESTORED_REPORTS
#define IS_ELIGIBLE(v) true
#else
#define IS_ELIGIBLE(v) (last[v] >= vote_floor[v])
#endif

#if defined(WITHOUT_I3_RELAY)
#define IS_SIGHTED(v, w) ARE_CONNECTED(v, w)
#else
#define IS_SIGHTED(v, w) (ARE_CONNECTED(v, w) || IS_RUNNING(w) && down_in_c < 3)
#endif

#ifdef WITHOUT_I3_ABSENCE_TIMEOUT
#define MAY_TIME_OUT true
#else
#define MAY_TIME_OUT (!is_b_starting)
#endif

/* OUTWAIT_ZONE selects the rule of protocol version 2, which keeps a write only while one of its holders is up. */
#if defined(OUTWAIT_ZONE) || defined(WITHOUT_I3_ONE_SILENT_VOTER)
#define MAX_SILENT_VOTERS 3
#else
#define MAX_SILENT_VOTERS 1
#endif

#ifdef OUTWAIT_ZONE
#define MAY_LOSE_WRITE (!is_holder_up)
#else
#define MAY_LOSE_WRITE false
#endif

#ifdef WITHOUT_I3_EXPIRY
#define MAY_USE_SIGHTINGS(v) (vote_floor[v] == RECOVERING)
#else
#define MAY_USE_SIGHTINGS(v) true
#endif

#ifdef WITHOUT_I3_VOTE_FLOOR
#define MEETS_FLOOR(candidate, v) (vote_floor[v] != RECOVERING)
#else
#define MEETS_FLOOR(candidate, v) (last[candidate] >= vote_floor[v])
#endif

/* Sets bound to the lowest floor that v can compute now, or to RECOVERING. */
inline compute_floor(v) {
	answer_count = 0; highest = OLD; eligible_counts[OLD] = 0; eligible_counts[WRITE] = 0; eligible_counts[SUFFIX] = 0;
	for (other : 0 .. VOTER_COUNT - 1) {
		if
		:: other != v && ARE_CONNECTED(v, other) ->
			answer_count++;
			eligible_counts[last[other]] = eligible_counts[last[other]] + IS_ELIGIBLE(other)
		:: else
		fi;
		highest = (other != v && IS_SIGHTED(v, other) && last[other] > highest -> last[other] : highest)
	}
	bound = (eligible_counts[OLD] < MAJORITY) + (eligible_counts[OLD] + eligible_counts[WRITE] < MAJORITY) +
		(eligible_counts[OLD] + eligible_counts[WRITE] + eligible_counts[SUFFIX] < MAJORITY);
	bound = (answer_count >= VOTER_COUNT - 1 - MAX_SILENT_VOTERS && MAY_TIME_OUT && MAY_USE_SIGHTINGS(v) && highest < bound -> highest : bound)
}

inline check_elections() {
	is_holder_up = false; can_elect = false; can_progress = is_b_starting || is_partitioned || down_in_b + down_in_c > MAX_SILENT_VOTERS;
	for (voter : 0 .. VOTER_COUNT - 1) {
		is_holder_up = is_holder_up || last[voter] >= WRITE && !IS_DOWN(voter)
	}
	for (voter : 0 .. VOTER_COUNT - 1) {
		supporter_count = 0;
		for (other : 0 .. VOTER_COUNT - 1) {
			supporter_count = supporter_count + (ARE_CONNECTED(voter, other) && last[voter] >= last[other] && MEETS_FLOOR(voter, other))
		}
		if
		:: supporter_count >= MAJORITY && MEETS_FLOOR(voter, voter) ->
			can_elect = true;
			assert(last[voter] >= WRITE || MAY_LOSE_WRITE)
		:: else
		fi
	}
	/* Connected voters that may outwait the others are never left without a possible leader. */
	for (voter : 0 .. VOTER_COUNT - 1) {
		if
		:: !can_elect && !can_progress -> compute_floor(voter); can_progress = bound < vote_floor[voter]
		:: else
		fi
	}
	assert(can_elect || can_progress)
}

/* Of two equal voters in a zone, only the first takes a step. */
#define RECOVER(v) d_step { \
	last[v] < vote_floor[v] && (v % 3 == 0 || last[v] != last[(v + 8) % 9] || vote_floor[v] != vote_floor[(v + 8) % 9]) -> \
	compute_floor(v); vote_floor[v] = (bound < vote_floor[v] -> bound : vote_floor[v]) }

inline restart_zone(first) {
	vote_floor[first] = RECOVERING; vote_floor[first + 1] = RECOVERING; vote_floor[first + 2] = RECOVERING
}

init {
	atomic {
		/* Zone a had at most three copies of the write, so at least two remain. */
		if
		:: last[3] = WRITE; last[4] = WRITE
		:: last[3] = WRITE; last[6] = WRITE
		:: last[6] = WRITE; last[7] = WRITE
		:: last[3] = WRITE; last[4] = WRITE; last[5] = WRITE
		:: last[3] = WRITE; last[4] = WRITE; last[5] = WRITE; last[6] = WRITE; last[7] = WRITE
		fi;
		if :: last[3] = SUFFIX :: skip fi;
		restart_zone(0);
		if :: restart_zone(3); is_b_starting = true :: skip fi;
		if :: restart_zone(6) :: skip fi;
		if :: is_partitioned = true :: skip fi
	}
	do
	:: d_step { check_elections() }
	:: RECOVER(0) :: RECOVER(1) :: RECOVER(2) :: RECOVER(3) :: RECOVER(4) :: RECOVER(5) :: RECOVER(6) :: RECOVER(7) :: RECOVER(8)
	:: d_step { is_b_starting -> is_b_starting = false }
	:: d_step { is_partitioned -> is_partitioned = false }
	:: d_step { down_in_b + down_in_c < 3 -> down_in_b++ }
	:: d_step { down_in_b + down_in_c < 3 -> down_in_c++ }
	od
}
