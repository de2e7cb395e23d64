# V900: resting connections all woke at once, and took a node over its memory

Area: Tenants, strangers and overload

## How it showed

Since 86805d67 a connection that waits is charged 4 KiB, and one that is served 32. A node keeps as many as fill four fifths of its budget, and a sweep took every one that had a request.
They all do after a pause of the node, or if their agents send at the same second. That is six times the budget, and evictions, which free memory only once their readers have run, came too late.

One node with `--memory 192MiB` and four processors had 10,600 resting connections of six tenants. Each then sent one write of 20 points. Each cell is one run on a crowded machine, side by side with the other column's.

| The burst | 280b95df: most MiB resident, writes stored | With the fix |
|---|---|---|
| As fast as one client can send | 213, 723 | 160, 7,881 |
| While the node is paused for about 0.1 s | 261, 341 | 161, 8,093 |
| The same, with each body's last 10 bytes 4 s late | 297, 240 | 162, 2,661 |

An earlier build with 86805d67 reached 216, 220 and 261 MiB. One from before it kept only 1,637 of those connections, and reached 154 MiB in the second case. The other writes got 503 or lost their connections, so their senders would retry.

## The fix

A sweep rouses as many connections as the budget has room for. The other requests stay in the kernel, where `CatchUp` waits for them, so no watermark passes them.

| Option | Verdict |
|---|---|
| Charge a resting connection as before | By argument only. It gives up what resting gains |
| Take only what has room | By argument only. Slow bodies could keep the room for a minute, and all heartbeats with it. A connection with an unread request cannot be evicted, so a budget that shrank below the resting ones would never have room again |
| The same, with a 32nd of the budget beyond it every 20 ms | Kept. That overdraft has the largest client's connections evicted, at a pace that the node can follow |

The price is that a full budget's burst can delay a heartbeat by about four seconds, by arithmetic, if none of its requests ends.
Some writes that are under way are still evicted in such a burst, as they were before any connection rested.

## The test

`TestASweepRousesNoMoreConnectionsThanTheBudgetHolds`, in `internal/api/writeloop`.
