/*
 * V1 to V5: no read returns a superseded version, without any clock. See README.md.
 *
 * ROUNDS: a successor closes the view while probes are in flight. The other scenarios take a round as one step.
 * FAILOVER: a successor is elected at any moment, or after a revocation, while the first leader changes its groups.
 * HOLDER: the first leader writes, and closes the view of a holder that may change its group.
 */
#ifdef HOLDER
#define MAX_VERSION 2
#else
#define MAX_VERSION 1
#endif
#define MAX_VIEW 2
#define MAX_SEQUENCE 2
#define NONE 255
/* Sets are bit masks. The groups are 1 and 2, and so are the witnesses of group 1. */
#define ALL_WITNESSES 3

/* The gateway's view. changed has the witnesses whose count differs from the view's. */
byte view, view_group, changed;
bool has_lease_id;
/* The round in flight. changed_since_probe is like changed, for the round's readings. */
byte round_group, answered, changed_since_probe;
bool has_round_seen_change, is_round_after_arrival;
/* The gateway's session. */
byte processed, session_view, leased_version = NONE;
/* The read. An answer of view 0 had a quorum. */
bool is_reading;
byte expected_version, confirmed_view, answer = NONE, answer_view;
/* One request or one reply at a time is delayed, while any number of prompt ones overtake them. */
byte request_view, request_group;
bool has_request_lease_id;
byte reply_view, reply_sequence, reply_version;

/* The log. seen_version is the newest one that a client has seen. */
byte logged, log_version, seen_version;
/* The first leader. closed has the groups that it has closed since it last admitted them. */
byte admitted, closed, applied;
bool is_writing, is_suspended;
/* Its record of the session. Invalidations up to blocked_sequence delay writes until unblocked_sequence reaches them. */
byte sequence, blocked_sequence, unblocked_sequence, holder_view, holder_group;
bool is_holder_listed, is_session_open;
byte closure_group, closure_sequence;
bool is_closure_counted, is_renewed_during_closure;
/* The successor, and the groups that it has yet to close. */
bool has_successor;
byte inherited;

#define IS_BLOCKED (unblocked_sequence < blocked_sequence)
#define MAY_DELAY (request_view == 0 && reply_view == 0)
#define MAX(first, second) (first > second -> first : second)

inline count_closure(group) {
#ifdef ROUNDS
	if
	:: changed = changed | 1; changed_since_probe = changed_since_probe | (answered & 1)
	:: changed = changed | 2; changed_since_probe = changed_since_probe | (answered & 2)
	fi
#else
	changed = changed || group == view_group
#endif
}

inline probe(witness) {
	round_group != 0 && (answered & witness) == 0 ->
	answered = answered | witness;
	has_round_seen_change = has_round_seen_change || (changed & witness) != 0
}

inline invalidate() {
	if
	:: is_holder_listed ->
		sequence++; is_holder_listed = false;
		blocked_sequence = (is_session_open -> sequence : blocked_sequence)
	:: else
	fi
}

inline process_invalidations(last) {
	if
	:: last > processed -> processed = last; leased_version = NONE
	:: else
	fi
}

/* A reply with the lease ID and a renewal. version is NONE unless it grants the key lease. */
inline receive(number, last, version) {
#ifdef WITHOUT_V2_SAME_VIEW
	has_lease_id = true;
#else
	has_lease_id = has_lease_id || number == view;
#endif
	process_invalidations(last);
	session_view = MAX(session_view, number);
	leased_version = (version != NONE && last == processed -> version : leased_version)
}

#ifdef WITHOUT_V2_QUORUM
#define HAS_QUORUM true
#else
#define HAS_QUORUM (!has_successor)
#endif
#ifdef WITHOUT_V3_LOGGED_GROUP
#define IS_ADMITTED(group) true
#else
#define IS_ADMITTED(group) ((admitted & group) != 0)
#endif
#define MAY_RENEW(group, has_id) (!is_suspended && (has_id || HAS_QUORUM && IS_ADMITTED(group)))

inline renew(number, group) {
#ifdef WITHOUT_V5_NEWEST_GROUP
	holder_group = group;
#else
	holder_group = (number > holder_view -> group : holder_group);
#endif
	holder_view = MAX(holder_view, number);
	is_session_open = true; is_renewed_during_closure = closure_group != 0;
	if
	:: !is_writing -> is_holder_listed = true; receive(number, sequence, applied)
	:: !is_writing && MAY_DELAY -> is_holder_listed = true; reply_view = number; reply_sequence = sequence; reply_version = applied
	:: receive(number, sequence, NONE)
	:: MAY_DELAY -> reply_view = number; reply_sequence = sequence; reply_version = NONE
	fi
}

active proctype model() {
#if defined(HOLDER)
	atomic { logged = 3; admitted = 3 }
#elif defined(ROUNDS)
	atomic { logged = 1; admitted = 1 }
#endif
	do
	/* The gateway's rounds. */
#ifdef ROUNDS
	:: atomic { round_group == 0 -> round_group = 1; has_round_seen_change = view == 0; is_round_after_arrival = is_reading }
	:: atomic { probe(1) }
	:: atomic { probe(2) }
#ifdef WITHOUT_V1_ALL_WITNESSES
	:: atomic { answered != 0 && (view < MAX_VIEW || !has_round_seen_change) ->
#else
	:: atomic { answered == ALL_WITNESSES && (view < MAX_VIEW || !has_round_seen_change) ->
#endif
		if
		:: has_round_seen_change -> view++; view_group = round_group; changed = changed_since_probe; has_lease_id = false
		:: else
		fi;
		confirmed_view = (is_round_after_arrival -> view : confirmed_view);
		round_group = 0; answered = 0; changed_since_probe = 0; has_round_seen_change = false; is_round_after_arrival = false
	}
#ifdef WITHOUT_V1_PROCESS_ID
	:: atomic { changed = changed & ~1 }
#endif
#else
	:: atomic { is_reading && view != 0 && changed == 0 -> confirmed_view = view }
	:: atomic { view < MAX_VIEW ->
		if
		:: view_group = 1
		:: view_group = 2
		fi;
		view++; changed = 0; has_lease_id = false
	}
#endif

	/* Reads. */
	:: atomic { !is_reading ->
		is_reading = true; expected_version = seen_version;
#ifdef WITHOUT_V1_LATER_PROBE
		is_round_after_arrival = round_group != 0
#endif
	}
	:: atomic { is_reading && answer == NONE && leased_version != NONE -> answer = leased_version; answer_view = session_view }
#ifndef HOLDER
	:: atomic { is_reading && answer == NONE && has_lease_id && !is_suspended -> answer = applied; answer_view = view }
	:: atomic { is_reading && answer == NONE && !has_successor && !is_suspended -> answer = applied }
#ifdef WITHOUT_V4_QUORUM_READ_WAIT
	:: atomic { is_reading && answer == NONE && has_successor -> answer = log_version }
#else
	:: atomic { is_reading && answer == NONE && has_successor && inherited == 0 -> answer = log_version }
#endif
#endif
#ifdef WITHOUT_V1_SAME_VIEW
	:: atomic { answer != NONE && (answer_view == 0 || confirmed_view != 0) ->
#else
	:: atomic { answer != NONE && (answer_view == 0 || answer_view == confirmed_view) ->
#endif
		assert(answer >= expected_version);
#ifdef EXPECT_NO_HIT
		assert(!(answer_view == 2 && answer == leased_version && expected_version > 0));
#endif
		seen_version = MAX(seen_version, answer);
		is_reading = false; expected_version = 0; confirmed_view = 0; answer = NONE; answer_view = 0; is_round_after_arrival = false
	}

	/* Renewals and invalidations. */
	:: atomic { view != 0 && MAY_RENEW(view_group, has_lease_id) -> renew(view, view_group) }
	:: atomic { view != 0 && MAY_DELAY -> request_view = view; request_group = view_group; has_request_lease_id = has_lease_id }
	:: atomic { request_view != 0 && MAY_RENEW(request_group, has_request_lease_id) ->
		renew(request_view, request_group); request_view = 0; request_group = 0; has_request_lease_id = false
	}
	:: atomic { reply_view != 0 -> receive(reply_view, reply_sequence, reply_version); reply_view = 0; reply_sequence = 0; reply_version = 0 }
	:: atomic { IS_BLOCKED -> process_invalidations(sequence); unblocked_sequence = sequence }

	/* The first leader's writes. */
	:: atomic { !is_writing && !is_suspended && !has_successor && log_version < MAX_VERSION && sequence < MAX_SEQUENCE -> is_writing = true; invalidate() }
#ifdef WITHOUT_V5_WAIT
	:: atomic { is_writing && !has_successor && log_version == applied -> log_version++ }
#else
	:: atomic { is_writing && !has_successor && log_version == applied && !IS_BLOCKED -> log_version++ }
#endif
	:: atomic { is_writing && !has_successor && log_version > applied -> applied++; is_writing = false; seen_version = applied }

#ifdef HOLDER
	:: atomic { closure_group == 0 && is_session_open -> closure_group = holder_group; closure_sequence = sequence }
	:: atomic { closure_group != 0 && !is_closure_counted -> count_closure(closure_group); is_closure_counted = true }
	:: atomic { is_closure_counted ->
#ifdef WITHOUT_V5_LATER_RENEWAL
		is_renewed_during_closure = false;
#endif
		unblocked_sequence = (is_renewed_during_closure -> MAX(unblocked_sequence, closure_sequence) : sequence);
		is_session_open = is_renewed_during_closure;
		closure_group = 0; closure_sequence = 0; is_closure_counted = false; is_renewed_during_closure = false
	}
#else
#ifdef FAILOVER
	/* It logs, admits, closes and removes group 1. Group 2 is never logged. */
	:: atomic { !has_successor -> logged = 1 }
	:: atomic { !has_successor -> admitted = logged; closed = 0 }
	:: atomic { admitted = 0 }
#ifdef WITHOUT_V3_ORDER
	:: atomic { !has_successor && logged != 0 && closed == 0 -> count_closure(1); closed = 1 }
#else
	:: atomic { !has_successor && logged != 0 && closed == 0 && admitted == 0 -> count_closure(1); closed = 1 }
#endif
#ifdef WITHOUT_V3_CLOSURE
	:: atomic { !has_successor && admitted == 0 -> logged = 0 }
#else
	:: atomic { !has_successor && admitted == 0 && closed != 0 -> logged = 0 }
#endif

	/* It hands over. */
	:: atomic { !is_suspended && !has_successor && sequence < MAX_SEQUENCE -> is_suspended = true; invalidate() }
#ifdef WITHOUT_V4_REVOCATION
	:: atomic { !has_successor && is_suspended -> has_successor = true }
#else
	:: atomic { !has_successor && is_suspended && !IS_BLOCKED -> has_successor = true }
#endif
#endif
	:: atomic { !has_successor -> has_successor = true; inherited = logged }
	:: atomic { inherited != 0 -> count_closure(1); inherited = 0 }
#ifdef WITHOUT_V4_WRITE_WAIT
	:: atomic { has_successor && log_version < MAX_VERSION -> log_version++; seen_version = log_version }
#else
	:: atomic { has_successor && inherited == 0 && log_version < MAX_VERSION -> log_version++; seen_version = log_version }
#endif
#endif
	od
}
