# Early watermarks on crowded cores

Date: 2027-01-01. Kind: record. Status: current.

**Problem.** A fault test on crowded cores [had two early watermarks](fault-testing.md#the-four-that-failed) for one scrape. We guessed that its request had never left the starved test,
which would put it outside the promise. The record could not show that. Its field `Left` came from a hook of `net/http` that fires when the headers are put into a buffer, not when they are sent.

**The result.** The guess explains about three quarters of such failures. The rest have a second cause that we had not thought of: the node did answer, and the starved test timed out without reading the answer.
Both are stated limits of the promise. In no case did a watermark pass a point because a node had overlooked a request in its socket. The record of the original run was not kept, so this is a reproduction of it, not a second reading.

## How it was measured

The record now reads the clock on both sides of the system call that writes a request's first bytes (`Left` and `LeftBy`). As an independent witness, a throw-away packet capture ran at real-time priority on the loopback interface.
It noted the kernel's time for each request's first packet, the acknowledgement of that packet, the answer, and the client's hang-up. It dropped no packets, and in the 4,412,353 attempts of the table below it never disagreed with the record by more than 2 ms.

The load was that of the failed runs, on b60e70b: `verify --scale 1 --series 600000 --speed 1 --partitions 512`. Two to four tests were started in the same second on three to eight cores, on six virtual machines, and stopped after 130 s at most.
Thirteen of the 18 runs had early watermarks. Each record was then judged again several times, each time leaving out the scrapes of one more kind, to see which kind the violations depended on.

| What had happened to the scrape, or to the request ahead of it, when the lateness ran out | Early watermarks |
|---|---|
| No byte of it had reached a node's socket. | 23,495 |
| It was written to a connection that the node had already closed. | 15 |
| The earlier request was stored, and its 2xx was in the test's socket. The test timed out without reading it, and backed off. | 6,760 |
| The same, but the 2xx left the node just after the test had hung up. | 22 |
| A node had the request and refused it, dropped it or left it unanswered. | **0** |

**The control.** In 24 more runs the tests had four cores of their own, and their six nodes shared one to four others. Writes stalled in 20 of them, and there was no early watermark in any.
So starving the nodes delays data, but it takes a starved sender to make a watermark early. Most of these runs ended during the cold start, before their first fault.

## What was wrong on the way

The first capture noted only requests. In its 18 runs, leaving out the scrapes that had reached no socket removed most early watermarks but left 1,829, which looked like a bug in the server.
The totals in the answers that were read gave it away: the request that had timed out was stored, and the missing point was the next one. That is why the second capture noted answers too.
One of those first runs also had 23 false pages. Of those, 22 went with the scrapes that had reached no socket. The last one could not be traced without the answers, and did not recur.

## What is left

- The checker excuses none of this. A test that is starved still fails, and `Left` now says why.
- The fourth row is the only one that a node could have known of. It answered a sender that had already hung up, and took the write for a success. In the control that happened 1,401 times, up to 1.0 s after the hang-up, and did no harm.
  A node could narrow that gap by looking at the socket before it answers, but it can't close it, since the two may always cross.
- Nodes with about a core each still stall writes during a cold start of 600,000 series.
