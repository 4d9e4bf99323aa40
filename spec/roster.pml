/*
 * I15 and I16: reads of one key at the leader and at a leased voter are linearizable. See README.md.
 *
 * Entry i writes version i. Times are real times, which I14 lets a gateway bound.
 */
#define LEASE 2
#define MAX_TIME 3
#define MAX_INDEX 2
#define MAX_ROUND 3
#define NONE 255

byte time;
/* The newest version that any client has seen or had acknowledged. */
byte visible_version;

/* The leader. */
byte last_index, applied_index, round, lease_start;
bool is_superseded;
/* Its record of the voter. */
byte received_index, floor_index, grant_end, grant_round, request_time = NONE, qualified_time = NONE;

/* One heartbeat that can be delayed and duplicated, while others overtake it. */
byte delayed_round, delayed_start = NONE, delayed_floor;

/* The voter. */
byte voter_last, voter_applied, voter_round, voter_expiry, voter_floor;
bool is_reading;
byte required_index, expected_version;

#define MAXIMUM(left, right) (left > right -> left : right)

inline create_heartbeat(start) {
	round++;
	if
	:: qualified_time != NONE ->
		if
		:: time >= grant_end -> floor_index = last_index
		:: else
		fi;
		start = qualified_time; grant_round = round; grant_end = qualified_time + LEASE
	:: start = NONE
	fi
}

inline receive_heartbeat(heartbeat_round, start, floor) {
	if
#ifndef WITHOUT_I15_ROUND_ORDER
	:: heartbeat_round <= voter_round
#endif
	:: else ->
		voter_round = MAXIMUM(voter_round, heartbeat_round);
		if
		:: start == NONE -> voter_expiry = 0; is_reading = false
		:: else -> voter_expiry = start + LEASE; voter_floor = MAXIMUM(voter_floor, floor)
		fi
	fi
}

active proctype model() {
	byte prompt_start;
	do
	:: d_step { time < MAX_TIME -> time++ }
	:: d_step { last_index < MAX_INDEX -> last_index++ }
	/* A majority without the voter acknowledges a round. */
	:: d_step { !is_superseded -> lease_start = time; qualified_time = request_time }
#ifdef WITHOUT_I15_MAJORITY_ROUND
	:: qualified_time = request_time
#endif
	:: d_step { time >= lease_start + LEASE -> is_superseded = true; visible_version = MAX_INDEX + 1 }
	/* A planned handover. */
#ifdef WITHOUT_I15_HANDOVER_WAIT
	:: d_step { true ->
#else
	:: d_step { time >= grant_end ->
#endif
		is_superseded = true; visible_version = MAX_INDEX + 1; round = MAX_ROUND
	}

	/* Such a majority has committed the next entry, and the leader releases it. */
#ifdef WITHOUT_I16_RECEIPT
#define IS_RECEIVED true
#else
#define IS_RECEIVED (time >= grant_end || applied_index < received_index || applied_index < floor_index)
#endif
	:: d_step { !is_superseded && applied_index < last_index && IS_RECEIVED ->
		applied_index++; visible_version = MAXIMUM(visible_version, applied_index)
	}
	:: d_step { time < lease_start + LEASE && !is_superseded -> assert(applied_index >= visible_version) }

	:: atomic { round < MAX_ROUND -> create_heartbeat(prompt_start); receive_heartbeat(round, prompt_start, floor_index); prompt_start = 0 }
	:: atomic { round < MAX_ROUND -> create_heartbeat(delayed_start); delayed_round = round; delayed_floor = floor_index }
	:: atomic { delayed_round != 0 -> receive_heartbeat(delayed_round, delayed_start, delayed_floor) }
	:: d_step { request_time = time }
#ifdef WITHOUT_I16_REVOCATION_WAIT
	:: d_step { round > grant_round -> grant_end = 0 }
#else
	:: d_step { voter_round > grant_round -> grant_end = 0 }
#endif

	:: d_step { voter_last < last_index -> voter_last++ }
	:: d_step { received_index = voter_last }
#ifdef WITHOUT_I16_LEADER_FIRST
	:: d_step { voter_applied < voter_last -> voter_applied++ }
#else
	:: d_step { voter_applied < voter_last && voter_applied < applied_index -> voter_applied++ }
#endif

	:: d_step { !is_reading && time < voter_expiry ->
		is_reading = true; expected_version = visible_version;
#if defined(WITHOUT_I15_FLOOR)
		required_index = voter_last
#elif defined(WITHOUT_I15_APPLY_WAIT)
		required_index = voter_floor
#else
		required_index = MAXIMUM(voter_last, voter_floor)
#endif
	}
	:: d_step { is_reading && voter_applied >= required_index ->
		assert(voter_applied >= expected_version);
#ifdef EXPECT_NO_HIT
		assert(expected_version == 0);
#endif
		visible_version = MAXIMUM(visible_version, voter_applied);
		is_reading = false; expected_version = 0; required_index = 0
	}
	od
}
