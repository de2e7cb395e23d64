# A healthy pair is its preferred server

Date: 2027-01-10. Status: current.

A pair that missed no scrape gave rates that neither server had, up to 1.39 times the higher one's, and answers that changed with the nodes that were asked. The oracles compared only functions that take each point by itself.

**The rule:** if the preferred server has missed no scrape that the other made, the answer is its own. The design stays [as it was](a-targets-half.md), with fewer exceptions. `pair_healthy_oracle_test.go` in `internal/query` compares every range function with Prometheus, on one node and on twelve through a resharding.

## What changed, and what failed on the way

| Change | First try | What was wrong with it |
|---|---|---|
| Rates follow the target's `up` | Only for a series that both halves have | An instant query may not yet see the second half, where a graph does, so they differed. A lone half now follows too |
| | | `delta` and `changes` still took one point of each half of a new series for a step |
| A half lacks nothing after its stale marker | Any earlier marker | A graph has read markers that an instant query has not. It must be one that the window may know of |
| A gap that all halves share is no hole | As soon as this half had its marker | The other half may have scraped since, and be about to take over. The rise between their last points then fell between two windows. It must have a marker too |
| `up` comes from all partitions | | `mostDistance` and `Layout.Near` are gone |

The lead was to keep its failed scrapes, so as to show a shared gap. A series' own stale markers say the same, and need no `up`.

## What it costs

None of this was timed.

- A rate over a series that begins or ends reads its target's `up`, and reads an hour of it if the target is new or slow.
- A node that lacks such a series' `up` asks for it in all of the tenant's other partitions, where it asked in eight. That is one request for each task.

## What is left

After a target's outage, the answer may be the other server's, if that reached the target first.
