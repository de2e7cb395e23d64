# Nine fault runs take the lane

No run of `test/faults` is heavy enough for its nodes to sweep, so none reached [the lane](../the-lane.md#under-faults), through which 99% of a busy cluster's writes go.

| Test | Change | Why |
|---|---|---|
| `TestPromises/seed-1`, `seed-2`, `seed-3`, `seed-25`, `intake-paused`, `late-intake`, `overload`, `tenant-refused` and `rolling-restart` | Their nodes sweep every 5 ms under any load, and park a connection after one write. A run also fails unless some node's lane has taken ten writes since it last started | About half of their writes then take the lane, and the rest the handler. New runs would have made CI longer |
| `seed-1` | Its nodes serve TLS | No run did |

Their seeds, loads, faults, timing and limits are as they were. None of them had failed. What they lose is the calm node, whose connections each wait in a goroutine. The other runs keep that.

Second reading: open.
