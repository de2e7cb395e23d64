# P77: a paused intake kept the others from creating a tenant's series

Area: Checking the fixes

The leader's question of [P11](p11-request-outlives-tenant.md) opened one road to this. Two others were older, and exist at every cluster version that asks.

## How it showed

In an attack on that fix, on a simulated clock. An intake was paused while 10,000 new series were on their way. The same tenant's new series through a healthy node then timed out.

## The cause

A batch takes room for its new series as the leader admits it, and held that while the leader asked its sender which tenant it is for, whether it is still awaited, or when it was sent.
A paused node keeps its connections and cancels nothing, so the tenant's share stayed taken for as long as the pause. Other tenants had only half of what was left.

## The fix

A batch loses that room once a question has been open for 200 ms, and goes on without it if an answer comes. The room only paces the creation of series, so this timer decides nothing about what is stored.

## The tests

`TestAPausedIntakeHoldsUpNoNewSeriesOfAnother`, in `internal/intake`, has a case for each question. Each fails without the timer at its own question. We did not reproduce the stall with real processes.

## What it cost

A timer for each question, and a few allocations for each batch that has new series. The batches that waited for a paused or very distant sender are proposed together once it answers, without being paced. They keep their memory meanwhile, within their tenant's share.

## How it was attacked

A second reader saw the test's three cases fail without the timer, and found no new bug. All runs were on a simulated clock, and none with real processes.

- Six requests of 10,000 new series each met answers that took 0, 195, 200, 205, 700 and 3,000 ms, to the question of the tenant and to that of whether they were still awaited. Afterwards no room was held and nothing waited for any. No point was stored twice, and at least as many series were stored as were acknowledged. The three delays around the timer also ran under the race detector.
- With `max_series` at 20,000, the same runs stored 20,000 at most. That limit is applied before a batch is sent, and does not depend on the room.
- By reading, a slow network does not end the pacing. A batch must still get the room, and keeps it for the 200 ms. After a change of leader, only the messages that come before a connection's first answer are asked about.
- A slow answer does let a tenant grow further before the node refuses it, since the memory promised to a new series fades in about a second. A node of 1 GiB began 70% full, with 1,000 bytes counted for each series, and the tenant sent 50,000 a second. With prompt answers it stopped at 75%. With answers that took 700 ms it stopped at 80%, with the timer or without. With 3 s it stopped at 81%, against 73% without the timer, when every request failed. Four times the load reached 78% at most.
