/*
 * The coherence protocol for one key, one gateway, the key's leader and that leader's successor.
 * README.md maps each step to the Go code and lists what is left out.
 *
 * Define one scenario: STEADY, FAILOVER, TRANSFER or SPLIT. Each WITHOUT_ macro removes one rule.
 *
 * Every step is optional, so any node can pause for any time and any message can be lost, delayed,
 * reordered or duplicated. In one tick each clock advances by 1 or by 2, so drift margins are factors of 2.
 */

#define WRITE_COUNT    2
#define SEQUENCE_COUNT 3
#ifdef FAILOVER
#define LEASE          4
#else
#define LEASE          2
#endif

#ifdef WITHOUT_I4_DRIFT_MARGIN
#define LENGTHEN(duration) (duration)
#else
#define LENGTHEN(duration) (2 * (duration))
#endif
#ifdef WITHOUT_I6_DRIFT_MARGIN
#define SHORTEN(duration) (duration)
#else
#define SHORTEN(duration) ((duration) / 2)
#endif

#ifdef WITHOUT_I4_WAIT
#define IS_WAIT_OVER true
#else
#define IS_WAIT_OVER (successor_wait == 0)
#endif
#ifdef WITHOUT_I8_RENEWAL_ORDER
#define IS_RENEWAL_IN_ORDER(reply) true
#else
#define IS_RENEWAL_IN_ORDER(reply) (processed_sequence >= reply.last_sequence)
#endif
#ifdef TRANSFER
#define CAN_CAMPAIGN (leader_state == HANDED_OVER)
#else
#define CAN_CAMPAIGN true
#endif

#define MAX(a, b)      ((a) > (b) -> (a) : (b))
#define SUBTRACT(a, b) ((a) > (b) -> (a) - (b) : 0)

mtype = {
	SERVING, REFUSING, HANDED_OVER, SPLIT_AWAY, /* leader_state */
	FOLLOWING, ELECTED,                         /* successor_state, and SERVING */
	IDLE, WAITING, PROPOSED, COMMITTED, ADOPTED, /* write_state */
	THIS_KEY, OTHER_KEY, ALL_KEYS               /* invalidation_kind */
};

/* The journal. A read is stale if it returns less than the visible_version of its arrival. */
byte committed_version, visible_version, started_write_count;

/* The leader. Each timer counts down on the clock of the node that owns it. */
mtype leader_state = SERVING, write_state = IDLE;
byte leader_version, leader_lease;
bool is_holder;
/* A request between its proven read and its renewal, which other steps can separate. */
bool is_read_proven, is_stamp_current;
byte proven_lease;
byte session_id = 1, session_expiry, issued_sequence, acknowledged_sequence;
mtype invalidation_kind[SEQUENCE_COUNT];
byte invalidation_deadline[SEQUENCE_COUNT];

/* The next leader of the shard, or the first leader of the range that is split away. */
mtype successor_state = FOLLOWING;
byte successor_version, successor_wait;

/* The gateway. */
byte cached_version, gateway_session_id, gateway_expiry, processed_sequence, newest_sequence;
bool has_key_lease;

typedef Reply {
	bool is_in_flight, has_version, is_granted;
	/* The time since the request was sent, on the gateway's clock. */
	byte age;
	byte version, issuer_session_id, duration;
	/* The reply carries the invalidations after first_sequence, up to last_sequence. The newest of them
	 * that covers the key is number key_sequence. */
	byte first_sequence, last_sequence, key_sequence
};
/* Any number of prompt replies can overtake the delayed one. */
Reply delayed, prompt;

hidden byte slot, covering_sequence;

#define IS_BLOCKING(number, kind) (invalidation_kind[number] == kind && invalidation_deadline[number] > 0)
#define IS_BLOCKED(kind) (IS_BLOCKING(0, kind) || IS_BLOCKING(1, kind) || IS_BLOCKING(2, kind))
#define HAS_MAJORITY (successor_state == FOLLOWING || leader_state == SPLIT_AWAY)
#define CAN_INVALIDATE (issued_sequence < SEQUENCE_COUNT)

inline advance_leader_clock(amount) {
	leader_lease = SUBTRACT(leader_lease, amount);
	proven_lease = SUBTRACT(proven_lease, amount);
	session_expiry = SUBTRACT(session_expiry, amount);
	for (slot : 0 .. SEQUENCE_COUNT - 1) {
		invalidation_deadline[slot] = SUBTRACT(invalidation_deadline[slot], amount)
	}
}

inline advance_gateway_clock(amount) {
	gateway_expiry = SUBTRACT(gateway_expiry, amount);
#ifndef WITHOUT_I6_SEND_TIME
	delayed.age = (delayed.duration == 0 && !is_read_proven -> 0 : SHORTEN(LEASE) - SUBTRACT(SHORTEN(LEASE), delayed.age + amount))
#endif
}

inline tick(leader_rate, gateway_rate, successor_rate) {
	advance_leader_clock(leader_rate);
	advance_gateway_clock(gateway_rate);
	successor_wait = SUBTRACT(successor_wait, successor_rate)
}

inline issue_invalidation(kind) {
	invalidation_kind[issued_sequence] = kind;
	invalidation_deadline[issued_sequence] = session_expiry;
	issued_sequence++
}

inline clear_reply(reply) {
	reply.is_in_flight = false; reply.age = 0; reply.version = 0;
	reply.issuer_session_id = 0; reply.duration = 0; reply.first_sequence = 0; reply.last_sequence = 0;
	reply.has_version = false; reply.is_granted = false; reply.key_sequence = 0
}

inline read_record(reply) {
	reply.has_version = leader_state == SERVING;
	reply.version = (reply.has_version -> leader_version : 0);
	assert(!reply.has_version || reply.version >= visible_version)
}

inline renew_session(reply, remaining_lease, is_unchanged) {
	reply.is_in_flight = true;
	reply.issuer_session_id = session_id;
#ifdef WITHOUT_I6_LEADER_BOUND
	reply.duration = LEASE;
#else
	reply.duration = remaining_lease;
#endif
	session_expiry = MAX(session_expiry, reply.duration);
	reply.is_granted = reply.has_version && reply.duration > 0;
#ifndef WITHOUT_I7_PENDING_CHECK
	reply.is_granted = reply.is_granted && write_state == IDLE;
#endif
#ifndef WITHOUT_I7_STAMP_CHECK
	reply.is_granted = reply.is_granted && is_unchanged;
#endif
	is_holder = is_holder || reply.is_granted;
	reply.last_sequence = issued_sequence;
#ifdef WITHOUT_I8_RENEWAL_ORDER
	reply.first_sequence = issued_sequence;
#else
	reply.first_sequence = acknowledged_sequence;
#endif
	covering_sequence = 0;
	for (slot : reply.first_sequence .. issued_sequence - 1) {
		covering_sequence = (invalidation_kind[slot] == OTHER_KEY -> covering_sequence : slot + 1)
	}
	reply.key_sequence = covering_sequence
}

/* Processes the invalidations after update_first, up to update_last. update_covering is the newest one that covers the key. */
inline process_invalidations(update_id, update_first, update_last, update_covering) {
	if
	:: update_id > gateway_session_id ->
		gateway_session_id = update_id; gateway_expiry = 0; processed_sequence = 0; newest_sequence = 0;
		has_key_lease = false
	:: else
	fi;
	if
	:: update_id == gateway_session_id ->
		has_key_lease = has_key_lease && update_covering <= processed_sequence;
		newest_sequence = MAX(newest_sequence, update_last);
#ifdef WITHOUT_I8_GAP_CHECK
		processed_sequence = MAX(processed_sequence, update_last)
#else
		processed_sequence = (update_first <= processed_sequence -> MAX(processed_sequence, update_last) : processed_sequence)
#endif
	:: else
	fi
}

inline receive_reply(reply) {
	if
	:: reply.has_version ->
		/* A new record is a new cache entry, which has no lease. */
		has_key_lease = has_key_lease && cached_version == reply.version;
		cached_version = reply.version
	:: else
	fi;
	process_invalidations(reply.issuer_session_id, reply.first_sequence, reply.last_sequence, reply.key_sequence);
	if
	:: reply.issuer_session_id == gateway_session_id && IS_RENEWAL_IN_ORDER(reply) ->
		gateway_expiry = MAX(gateway_expiry, SUBTRACT(SHORTEN(reply.duration), reply.age));
#ifdef WITHOUT_I8_OVERTAKE_CHECK
		has_key_lease = has_key_lease || reply.is_granted
#else
		has_key_lease = has_key_lease || (reply.is_granted && newest_sequence <= reply.last_sequence)
#endif
	:: else
	fi;
	clear_reply(reply)
}

inline receive_invalidation(position) {
	covering_sequence = (invalidation_kind[position] == OTHER_KEY -> 0 : position + 1);
	process_invalidations(session_id, position, position + 1, covering_sequence)
}

active proctype clocks() {
	do
	:: d_step { tick(1, 1, 1) }
	:: d_step { tick(1, 2, 1) }
	:: d_step { tick(2, 1, 1) }
	:: d_step { tick(2, 2, 1) }
#ifdef FAILOVER
	:: d_step { tick(1, 1, 2) }
	:: d_step { tick(1, 2, 2) }
	:: d_step { tick(2, 1, 2) }
	:: d_step { tick(2, 2, 2) }
#endif
	od
}

active proctype leader() {
	do
	/* A heartbeat round without delay gives the longest lease, and the shortest wait for the successor. */
	:: d_step {
		leader_state != HANDED_OVER && HAS_MAJORITY ->
		leader_lease = LEASE;
#ifdef FAILOVER
		successor_wait = LENGTHEN(LEASE)
#endif
	}

	/* Writes. */
	:: d_step {
		leader_state != SPLIT_AWAY && write_state == IDLE && started_write_count < WRITE_COUNT &&
			(!is_holder || CAN_INVALIDATE) ->
		started_write_count++; write_state = WAITING;
		if
		:: is_holder -> issue_invalidation(THIS_KEY); is_holder = false
		:: else
		fi
	}
#ifdef WITHOUT_I7_WAIT
	:: d_step { write_state == WAITING -> write_state = PROPOSED }
#else
	:: d_step { write_state == WAITING && !IS_BLOCKED(THIS_KEY) -> write_state = PROPOSED }
#endif
	:: d_step { write_state == PROPOSED && successor_state == FOLLOWING -> committed_version++; write_state = COMMITTED }
	:: d_step {
		write_state == COMMITTED ->
		leader_version++; visible_version = MAX(visible_version, leader_version);
		write_state = IDLE; is_stamp_current = false
	}
	:: d_step {
		gateway_session_id == session_id && acknowledged_sequence < processed_sequence &&
			acknowledged_sequence < issued_sequence ->
		invalidation_deadline[acknowledged_sequence] = 0; invalidation_kind[acknowledged_sequence] = 0;
		acknowledged_sequence++
	}

#ifdef STEADY
	/* A write to another key of the session, an eviction, and the removal of an expired session. */
	:: d_step { issued_sequence < 2 -> issue_invalidation(OTHER_KEY) }
	:: d_step {
		is_holder && CAN_INVALIDATE ->
		issue_invalidation(THIS_KEY); is_holder = false;
#ifdef WITHOUT_I7_EVICTION_WAIT
		invalidation_deadline[issued_sequence - 1] = 0
#endif
	}
	:: d_step {
		session_expiry == 0 && session_id == 1 ->
#ifndef WITHOUT_I8_UNIQUE_SESSION
		session_id++;
#endif
		is_holder = false; issued_sequence = 0; acknowledged_sequence = 0;
		for (slot : 0 .. SEQUENCE_COUNT - 1) { invalidation_kind[slot] = 0 };
		skip
	}
#endif

#if defined(TRANSFER) || defined(SPLIT)
	:: d_step {
		leader_state == SERVING && CAN_INVALIDATE ->
		leader_state = REFUSING; is_stamp_current = false;
#ifndef WITHOUT_I4_REVOCATION
		issue_invalidation(ALL_KEYS)
#endif
	}
	:: d_step { leader_state == REFUSING -> leader_state = SERVING }
#endif
#ifdef TRANSFER
	:: d_step { leader_state == REFUSING && !IS_BLOCKED(ALL_KEYS) -> leader_state = HANDED_OVER }
#ifdef WITHOUT_I4_FINAL_HANDOVER
	:: d_step { leader_state == HANDED_OVER -> leader_state = SERVING }
#endif
#endif
#ifdef SPLIT
	/* The new range starts with every write that precedes the split in the log. The leader keeps the
	 * rest of the range, and keeps renewing the session. */
	:: d_step {
		leader_state == REFUSING && !IS_BLOCKED(ALL_KEYS) && write_state != COMMITTED ->
		leader_state = SPLIT_AWAY; successor_state = SERVING; successor_version = committed_version
	}
#endif
	od
}

#ifndef STEADY
active proctype successor() {
	do
#if defined(FAILOVER) || defined(TRANSFER)
	:: d_step {
		successor_state == FOLLOWING && CAN_CAMPAIGN -> successor_state = ELECTED
	}
	:: d_step {
		successor_state == ELECTED && IS_WAIT_OVER ->
		successor_state = SERVING; successor_wait = 0;
#ifndef WITHOUT_I4_OWN_ENTRY
		successor_version = committed_version;
		visible_version = committed_version
#endif
	}
	/* The successor commits an entry that the leader left uncommitted. */
	:: d_step { successor_state == ELECTED && write_state == PROPOSED -> committed_version++; write_state = ADOPTED }
#endif
	:: d_step {
		successor_state == SERVING && started_write_count < WRITE_COUNT ->
		started_write_count++; committed_version++;
		successor_version = committed_version; visible_version = committed_version
	}
	od
}
#endif

#define CAN_ANSWER (leader_lease > 0 && (leader_state == SERVING || leader_state == SPLIT_AWAY))

/* The reads that share a request arrived before it was sent, so it is enough that each answer is current
 * when it is given. A request without delay gives the longest session lease. */
active proctype validation() {
	do
	:: d_step { CAN_ANSWER -> read_record(prompt); renew_session(prompt, leader_lease, true); receive_reply(prompt) }
	:: d_step {
		CAN_ANSWER && !is_read_proven && !delayed.is_in_flight ->
		read_record(delayed); is_read_proven = true; is_stamp_current = true; proven_lease = leader_lease
	}
	:: d_step {
		is_read_proven ->
		renew_session(delayed, proven_lease, is_stamp_current);
		is_read_proven = false; is_stamp_current = false; proven_lease = 0
	}
	:: d_step { delayed.is_in_flight -> receive_reply(delayed) }
	:: d_step { delayed.is_in_flight -> clear_reply(delayed) }
	:: d_step {
		successor_state == SERVING ->
		assert(successor_version >= visible_version);
		has_key_lease = has_key_lease && cached_version == successor_version;
		cached_version = successor_version
	}
#ifdef WITHOUT_I5
	:: d_step { delayed.has_version -> assert(delayed.version >= visible_version) }
#endif
	od
}

active proctype gateway() {
	do
	/* A hit under a key lease. */
	:: d_step {
		has_key_lease && gateway_expiry > 0 ->
		assert(cached_version >= visible_version);
#ifdef EXPECT_NO_HIT
		assert(cached_version == 0)
#endif
	}
	:: d_step { invalidation_kind[0] != 0 -> receive_invalidation(0) }
	:: d_step { invalidation_kind[1] != 0 -> receive_invalidation(1) }
	:: d_step { invalidation_kind[2] != 0 -> receive_invalidation(2) }
	od
}
