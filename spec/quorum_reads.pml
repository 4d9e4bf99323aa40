/*
 * Q1 and Q2: reads of one key at the leader are linearizable, without any clock. See README.md.
 *
 * Entry i writes version i, except OTHER_KEY_INDEX, which writes another key. The successor writes version LAST_INDEX + 1.
 */
#define LAST_INDEX 3
#define OTHER_KEY_INDEX 3
#define FOLLOWER_COUNT 4
#define NONE 255

#ifdef WITHOUT_Q1_MAJORITY
#define REQUIRED_COUNT 1
#else
#define REQUIRED_COUNT 2
#endif

#define MAXIMUM(left, right) (left > right -> left : right)
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1))
#define VERSION(index) (index == OTHER_KEY_INDEX -> index - 1 : index)

/* The newest version that any client has seen or had acknowledged. */
byte visible_version;

/* The leader. A batch is announced, then stored, then applied. */
byte last_index, announced_index, stored_index, applied_index;
bool has_leader_voted;
/* Its record cache, and a read from storage that will fill it. */
byte cached_version = NONE, fill_version = NONE, fill_start_index;

/* Sets of followers: those that have voted for the successor, and those whose readers still confirm the leader. */
byte voted_set, following_set = 15;
/* The followers that have confirmed a round. */
byte confirmed_set;

/* One read at a time. Other readers appear only in visible_version. */
mtype = { IDLE, AT_LEADER };
mtype read_state = IDLE;
byte expected_version, result = NONE;

#define IS_CONFIRMED (COUNT(confirmed_set) >= REQUIRED_COUNT)
#define LEADER_VERSION (cached_version != NONE -> cached_version : VERSION(stored_index))

inline start_round() {
#ifndef WITHOUT_Q1_LATER_ROUND
	confirmed_set = 0;
#endif
	skip
}

inline finish_read() {
	assert(result >= expected_version);
	visible_version = MAXIMUM(visible_version, result);
	read_state = IDLE; result = NONE; expected_version = 0
}

#ifdef WITHOUT_Q1_WITHDRAWAL
#define WITHDRAW(member) skip
#else
#define WITHDRAW(member) following_set = following_set & ~member
#endif
/* The followers are symmetric, so they vote in one order. */
#define FOLLOWER_STEPS(member) \
	:: d_step { voted_set == member - 1 -> WITHDRAW(member); voted_set = voted_set | member } \
	:: d_step { following_set & member -> confirmed_set = confirmed_set | member }

active proctype model() {
	do
	FOLLOWER_STEPS(1)
	FOLLOWER_STEPS(2)
	FOLLOWER_STEPS(4)
	FOLLOWER_STEPS(8)
	:: has_leader_voted = true
	:: d_step { COUNT(voted_set) + has_leader_voted >= 3 -> visible_version = LAST_INDEX + 1 }

	/* Entries that a majority has committed. The leader may apply them long after it has lost that majority. */
	:: d_step { last_index < LAST_INDEX && COUNT(voted_set) < 3 && !has_leader_voted -> last_index++ }
	:: d_step { applied_index == announced_index && announced_index < last_index ->
		announced_index++;
#ifndef WITHOUT_Q2_REMOVAL
		if
		:: announced_index != OTHER_KEY_INDEX -> cached_version = NONE
		:: else
		fi
#endif
	}
	:: d_step { stored_index < announced_index -> stored_index++ }
	:: d_step { applied_index < stored_index -> applied_index++; cached_version = VERSION(applied_index) }
	:: d_step { true -> visible_version = MAXIMUM(visible_version, VERSION(applied_index)) }
	/* A listing reads storage, and its round may have been confirmed before any vote. */
	:: d_step { true -> visible_version = MAXIMUM(visible_version, VERSION(stored_index)) }

	:: cached_version = NONE
	:: d_step { fill_version == NONE -> fill_start_index = applied_index; fill_version = VERSION(stored_index) }
	:: d_step { fill_version != NONE ->
		if
#ifndef WITHOUT_Q2_FILL_CHECK
		:: announced_index != fill_start_index
#endif
		:: else -> cached_version = fill_version
		fi;
		fill_version = NONE; fill_start_index = 0
	}

	/* At the leader, the read of the state and the round run in any order. */
	:: d_step { read_state == IDLE -> read_state = AT_LEADER; expected_version = visible_version; start_round() }
#ifdef WITHOUT_Q1_OWN_TERM
	:: d_step { read_state == AT_LEADER && result == NONE -> result = LEADER_VERSION }
#else
	:: d_step { read_state == AT_LEADER && result == NONE && !has_leader_voted -> result = LEADER_VERSION }
#endif
	:: d_step { read_state == AT_LEADER && result != NONE && IS_CONFIRMED -> finish_read() }
	od
}
