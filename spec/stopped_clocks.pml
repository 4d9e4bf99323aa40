/*
 * I14: no read returns a superseded version although the clocks of one zone stop. See README.md.
 *
 * SAME_ZONE: the gateway and the server are in one zone, and the witness is in another.
 * OTHER_ZONE: the server and the witness are in one zone, and the gateway is in another.
 */
#define LEASE 2
#define MAX_TIME 4
#define NONE 255
#define GATEWAY_TIME (gateway_clock + loss)

mtype = { IDLE, ARRIVED, SENT, ANSWERED, RECEIVED };

byte time, gateway_clock, server_clock, witness_clock;
bool may_gateway_stop, may_server_stop;

/* The server's lease starts at lease_start on its clock, and at real_start in real time. */
byte lease_start, real_start;
/* The server has version 0. A successor writes version 1 once the lease has really ended. */
byte newest_version, expected_version;

/* The witness's clock read at least estimate_remote when the gateway's read estimate_local. */
byte loss, estimate_local, estimate_remote;
mtype probe = IDLE;
byte probe_reading;
bool is_probe_after_arrival;

/* The server's clock read sample_remote after GATEWAY_TIME was sample_send. */
byte sample_send, sample_remote = NONE;
mtype read = IDLE;
byte arrival_time, confirmed_time = NONE, reply_arrival, reply_start, answer_expiry, session_expiry;

inline advance(value, may_stop) {
	if
	:: value++
	:: may_stop
	fi
}

inline finish_read() {
	read = IDLE; confirmed_time = NONE; is_probe_after_arrival = false;
	expected_version = 0; arrival_time = 0; answer_expiry = 0
}

inline serve() {
	assert(expected_version == 0);
	finish_read()
}

#ifdef WITHOUT_I14_CONFIRMATION
#define CONFIRMED arrival_time
#else
#define CONFIRMED confirmed_time
#endif

active proctype model() {
	atomic {
		if
		:: may_gateway_stop = true
		:: skip
		fi;
#ifdef SAME_ZONE
		may_server_stop = may_gateway_stop
#else
		may_server_stop = !may_gateway_stop
#endif
	}
	do
	:: atomic { time < MAX_TIME ->
		time++;
		advance(gateway_clock, may_gateway_stop);
		advance(server_clock, may_server_stop);
#ifdef WITHOUT_I14_OTHER_ZONE
		advance(witness_clock, may_gateway_stop)
#else
		advance(witness_clock, !may_gateway_stop)
#endif
	}
	:: d_step { newest_version == 0 -> lease_start = server_clock; real_start = time }
	:: d_step { time >= real_start + LEASE -> newest_version = 1 }

	:: d_step { probe == IDLE -> probe = SENT; is_probe_after_arrival = read != IDLE }
	:: d_step { probe == SENT -> probe = ANSWERED; probe_reading = witness_clock }
	:: d_step { probe == ANSWERED ->
		if
		:: probe_reading >= estimate_remote + gateway_clock - estimate_local ->
			loss = loss + probe_reading - (estimate_remote + gateway_clock - estimate_local);
			estimate_local = gateway_clock; estimate_remote = probe_reading
		:: else
		fi;
#ifdef WITHOUT_I14_LATER_PROBE
		is_probe_after_arrival = read != IDLE;
#endif
		if
		:: is_probe_after_arrival && confirmed_time == NONE -> confirmed_time = GATEWAY_TIME
		:: else
		fi;
		probe = IDLE; probe_reading = 0; is_probe_after_arrival = false
	}

	:: d_step { read == IDLE -> read = ARRIVED; expected_version = newest_version; arrival_time = GATEWAY_TIME }
	/* A hit under a key lease. */
	:: d_step { read == ARRIVED && CONFIRMED < session_expiry ->
#ifdef EXPECT_NO_HIT
		assert(expected_version != 0);
#endif
		serve()
	}
	:: d_step { read == ARRIVED && server_clock < lease_start + LEASE ->
		read = ANSWERED; reply_arrival = server_clock; reply_start = lease_start
	}
	:: d_step { read == ANSWERED ->
		if
#ifdef WITHOUT_I14_STRICT_ORDER
		:: sample_remote <= reply_start ->
#else
		:: sample_remote < reply_start ->
#endif
			answer_expiry = sample_send + reply_start - sample_remote + LEASE
		:: else
		fi;
		/* I6 */
		session_expiry = arrival_time + reply_start + LEASE - reply_arrival;
#ifndef WITHOUT_I14_SESSION_BOUND
		session_expiry = (answer_expiry < session_expiry -> answer_expiry : session_expiry);
#endif
#ifdef WITHOUT_I14_GATEWAY_CHECK
		answer_expiry = NONE;
#endif
		sample_send = arrival_time; sample_remote = reply_arrival;
		read = RECEIVED; reply_arrival = 0; reply_start = 0
	}
#ifdef SAME_ZONE
	:: d_step { read == RECEIVED && CONFIRMED < answer_expiry -> serve() }
#else
	:: d_step { read == RECEIVED && arrival_time < answer_expiry -> serve() }
#endif
	/* The read uses a quorum instead, which needs no clock. */
	:: d_step { read == RECEIVED -> finish_read() }
	od
}
