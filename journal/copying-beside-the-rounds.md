# Copying beside the rounds, a slice at a time

Date: 2027-01-10. Status: current.

## The problem

One loop did all that concerned an eighth of a [standby's](regions.md) tenants, and nothing that it read or stored had a budget.

| Bug | Before |
|---|---|
| E254 | The first copy of three million ended series took a first cluster's node of 256 MiB to 596 MiB |
| E253 | A standby without room for a burst took one of 1 GiB to 2,004 MiB, with 16 abandoned readings |
| E203 | A standby of 256 MiB went to 348 MiB |
| E255 | One refused tenant stopped six others for good. A first copy stopped its neighbours for 33 s |
| E193 | 80 deletions in one cut were never caught up with |

## The design

**A round only stores what the taps have.** All else is a tenant's *backlog*: since when each partition's points are owed, and the deletions. Jobs work it off in three lanes, for catching up, for first copies and tenants that have failed, and for deletions. A tenant is on the taps while its jobs run, so it has all when they end. One whose points are refused leaves the taps, and tries again after up to 30 s. The first cluster is told, and leaves its points out of the pages.

**A reading takes a slice of the series at a time,** by the hash of their IDs. It first tries all of them in 512 KiB, which is enough for most tenants. It then asks for a 32nd of the node's memory, and halves the slice until that fits. The memory comes from the pool of queries, as backfill, so all readings together hold an eighth of the node's at most, and less on a full node.

**Pages follow the smaller node's memory:** a 1,024th for a copy, and a 256th for a round. The standby takes six times a page's size from the pool of writes while it stores it.

## The options

| Option | Verdict |
|---|---|
| A loop for each tenant | 30,000 loops, each with a request a second |
| A job for each tenant and partition | After a cut, 4,000 tenants of a share would each pay a round trip. Up to 256 share a reading instead |
| Slice by time, a block at a time | It does not bound the series of one block, which was E253's case |
| Small slices of a fixed size | Each passes over the whole index, so the work grows with the square of the series. At 256 MiB, slices for 32 readings at once would have needed 1,800 passes for E254 |
| A budget of the package's own | It would not shrink when the node fills |

These were weighed on paper.

## What is left

- A slice still passes over the tenant's whole index, and an interrupted copy of a partition begins again.
- One series is read whole, as in a backup.
- The lag and cost of [the stand-in](regions.md#lag-and-cost) have not been measured again.
