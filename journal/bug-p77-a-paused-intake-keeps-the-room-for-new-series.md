# P77: a paused intake kept the others from creating a tenant's series

The leader's question of [P11](bug-p11-request-outlives-tenant.md) opened one road to this. Two others were older, and exist at every cluster version that asks.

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

It has had no second reader.
