# C4: senders that ignored `Retry-After` never caught up

Area: Tenants, strangers and overload

## How it showed

Three nodes on one core carried 30,000 agents. 200 s after an outage, about 20,000 were still behind, and not gaining. Over half of a node went to refusing them.

## The cause

The window for writes had shut, which is [N7](n7-window-shuts-after-a-start.md). And a node slowed its refusals only for a tenant that was refused very often, so 200 tenants escaped that.

## The fix

N7's fix, and one more rule. A node books a time for each refused sender to come back. While those are over 10 s ahead, it answers no `overload` sooner than 4 s after the request came, which is as long as the write could have waited anyway. A sender has one request under way, so that slows even one that ignores the header.

## The tests

`TestARefusalIsKeptBackWhileTooManySendersAreDueBack` in `intake`, which failed without the fix. The first case was run again. The backlog was gone 85 s after the outage, with no point lost and no false page. It needs two cores to itself for minutes, and is not kept.

## What it cost

In such an overload, refused senders keep their connections busy for up to 4 s.

## What failed first

Nothing.

## How it was attacked

By reading, a refusal holds its tenant's watermark while it is kept back, as the shorter delay already did.

A second reader gave it requests that had already waited in the kernel, which showed [C7](c7-kept-back-after-a-long-wait.md). By reading, a refusal that is kept back holds none of the memory for writes, and its sender is awaited from when it has the answer. Refusals as `unavailable` are not kept back.

The first case was run again on the program from before C7's fix, and the backlog was gone after 50 s. A run with C7's fix, while the machine was far more crowded, did not recover in 200 s: its nodes were overloaded even before the outage. It lost no point and paged nobody falsely. On a quieter machine, a later build with that fix took 55 s.
The machine's clock was also stepped forwards during it, and 152 answers to queries that named no time lacked the newest points. A single node shows the same for the [30 s in which it keeps the old time](../../docs/on-call.md#clocks).
