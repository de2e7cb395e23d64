# Nine fault runs take the lane

No run of `test/faults` is heavy enough for its nodes to sweep, so none reached [the lane](../the-lane.md#under-faults), through which 99% of a busy cluster's writes go.

| Test | Change | Why |
|---|---|---|
| `TestPromises/seed-1`, `seed-2`, `seed-3`, `seed-25`, `intake-paused`, `late-intake`, `overload`, `tenant-refused` and `rolling-restart` | Their nodes sweep every 5 ms under any load, and park a connection after one write. A run also fails unless some node's lane has taken ten writes since it last started | About half of their writes then take the lane, and the rest the handler. New runs would have made CI longer |
| `seed-1` | Its nodes serve TLS | No run did |

Their seeds, loads, faults, timing and limits are as they were. None of them had failed. What they lose is the calm node, whose connections each wait in a goroutine. The other runs keep that.

## The second reader's verdict

As strict. b357df9e changes no seed, load, fault, limit or assertion, and adds one way to fail. With TLS, a request's departure is still timed around its own write.

The handler is still covered, within these runs too. The reader saw `seed-1` and `overload` pass, and read their nodes' counters: the lane had taken 43 to 48% of each node's writes, and 51 to 56% had not been swept at all. No run asserts that share.

Four kinds of fault now never meet a calm node: `restart-all`, `lossy`, `late-calls` and `old-catalog`. None of them turns on how a client's connection waits. Those that do still meet one:
pauses in `pauses-in-a-row`, `single-node`, `seed-6` and `seed-10`, a refused tenant and a flood in the plan of `seed-7`, and rolling restarts in `upgrade`.

`takeTheLane` picks runs by name, so one that is renamed leaves the lane without a word.
