# A paused gateway answered uploads with RequestTimeout

**Found by** an independent tester (a model), on real processes. After SIGSTOP for 33 s, 20 and 16 of 20 uploads that kept sending got `400 RequestTimeout`.

**Cause.** Go reports an expired read deadline without reading the socket, so the pause counted as the client's silence.

**Fix.** After the timeout, `socket.Read` gives the client 1/32 of it more to complete its 4 KiB, as writes already did. It does so once until the client makes progress:
a probe after every expired read would let a client that sends a byte each second stay for ever.

**Cost.** A silent client holds its connection for 30.9 s instead of 30 s. A pause still closes a connection whose idle timeout or TLS handshake timeout it outlasts, without a response.

**Test.** `TestPauseOfTheServerDoesNotTimeOutAClientThatKeptSending`. With the tester's script, 2 of 20 uploads failed in a run before the fix, and none in two runs after it.
