# Running beside one release, and opening the disks of all

About 300 lines and six known issues existed only so that a node could run beside releases 0.1 and 0.2. Every new feature would have
needed a gate for each. Protocol version 4 runs beside 0.3 alone, and still opens every older disk.

## Options for a peer of an older release

| Option | Result |
|---|---|
| Close its connection in the handshake | The old node logs only "connection lost", and its operator learns nothing. Not built. |
| Treat it as a retired peer, which may call but is not called | The controller's refusal reaches it, but its gateway would still write extents and commit through handlers that no test covers for it any more. Not built. |
| **Answer each of its requests with an error that names the upgrade path** | Chosen. No handler runs. Release 0.1 expects no hello, so its ALPN name stays, for this error only. |

## What refusing peers did not cover

The first plan was to refuse peers below version 3 and delete the gates. Reading the mixed cases found two holes.

1. **A node of 0.3 is a relay.** It talks to both 0.2 and this build. Without the gates, a new gateway sends a command of version 3 to a leader
   of 0.3, which replicates it to a follower of 0.2, which applies it differently. So while its map lists another node below version 3, a node calls
   only nodes of its own version. It leaves itself out of that test, or the last node of an upgrade to 0.3 could never register.
2. **The disks must be marked before the first command,** not when the upgrade completes. Marking them with format 4 would trap an operator who tries
   a rolling upgrade from 0.2: that node could neither serve nor go back. They get format 3, which 0.3 opens and the older releases refuse. They get
   format 4 once a controller of this build has registered a node, because from then on the log can hold commands that 0.3 would relay.

## Runs

Nine real processes of 0.1, and again of 0.2, with 51 objects; one run each.

| Step | Result |
|---|---|
| One node starts with this build | It logs the upgrade path, and the other eight serve |
| That node returns to its release | It exits: `has format version 3` |
| That node starts with 0.3 | Healthy |
| All stop; eight start with this build, one with the old release | The first PUT succeeds after 17.5 s, the timeout for one absent voter. The old node logs the upgrade path |
| The ninth starts with this build | Healthy, and all 51 objects are intact |

One test had relied on the removed code without saying so. The mock copy in `TestCopyIsDisconnectedWhenItsOriginalReturns` had no probe handler,
so it was admitted as a node of 0.2. It now answers probes, and the test asserts the same.
