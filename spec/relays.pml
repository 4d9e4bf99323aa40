/*
 * Q5: a read through a relay returns no version older than one that a client had seen when it arrived. See README.md.
 *
 * The leader's quorum read is one step (quorum_reads.pml). A gateway sends its batches in turn, to any relays, so any of them can overtake another.
 */
#define LAST_VERSION 2
#define BATCH_COUNT 3
#define NONE 255

byte visible_version;

/* The gateway's batches: the version that the last read to join each must see, and the stage of its request. */
mtype = { OPEN, SENT, AT_RELAY, ANSWERED, DONE };
mtype stage[BATCH_COUNT] = OPEN;
byte expected_version[BATCH_COUNT], answer[BATCH_COUNT];
byte sent_count;

/* One relay's request to the leader, which any number of batches share. The others have a request of their own. */
bool is_in_flight;
bool has_joined[BATCH_COUNT];
byte relay_result = NONE;

byte index;

#ifdef WITHOUT_Q5_UNSENT_BATCH
#define MAY_JOIN_BATCH(batch) (stage[batch] != DONE)
#else
#define MAY_JOIN_BATCH(batch) (sent_count == batch)
#endif
#ifdef WITHOUT_Q5_LATER_REQUEST
#define MAY_JOIN_REQUEST true
#else
#define MAY_JOIN_REQUEST (!is_in_flight)
#endif
#ifdef WITHOUT_Q5_EARLIER_BATCHES
#define LAST_ANSWERED(batch) (sent_count - 1)
#else
#define LAST_ANSWERED(batch) batch
#endif

#define BATCH_STEPS(batch) \
	:: d_step { MAY_JOIN_BATCH(batch) -> expected_version[batch] = visible_version } \
	:: d_step { sent_count == batch -> stage[batch] = SENT; sent_count++ } \
	:: d_step { stage[batch] == SENT -> stage[batch] = ANSWERED; answer[batch] = visible_version } \
	:: d_step { stage[batch] == SENT && MAY_JOIN_REQUEST -> stage[batch] = AT_RELAY; has_joined[batch] = true } \
	:: d_step { stage[batch] == ANSWERED -> finish_batches(answer[batch], LAST_ANSWERED(batch)) }

inline finish_batches(version, last_batch) {
	for (index : 0 .. last_batch) {
		assert(stage[index] == DONE || version >= expected_version[index]);
#ifdef EXPECT_NO_OVERTAKING
		assert(index == last_batch || stage[index] == DONE);
#endif
		stage[index] = DONE
	}
	index = 0
}

active proctype model() {
	do
	BATCH_STEPS(0)
	BATCH_STEPS(1)
	BATCH_STEPS(2)
	:: d_step { visible_version < LAST_VERSION -> visible_version++ }
	:: d_step { !is_in_flight -> is_in_flight = true }
	:: d_step { is_in_flight && relay_result == NONE -> relay_result = visible_version }
#ifdef WITHOUT_Q5_QUORUM
	/* A deposed leader answers under a lease that its stopped clock accepts. */
	:: d_step { is_in_flight && relay_result == NONE -> relay_result = 0 }
#endif
	:: d_step { relay_result != NONE ->
		for (index : 0 .. BATCH_COUNT - 1) {
			if
			:: has_joined[index] && stage[index] == AT_RELAY -> stage[index] = ANSWERED; answer[index] = relay_result
			:: else
			fi;
			has_joined[index] = false
		}
		index = 0; is_in_flight = false; relay_result = NONE
	}
	od
}
