# Whose fault is a rule's error?

Date: 2027-01-01. Status: current.

**Problem.** A rule that fails has lost its window, and perhaps a page. A rule that waits holds up its group. So every error must be sorted rightly, and the test is whether it would also happen on an idle cluster.
A review found one that was not: a refusal for memory counted as the rule's own unless the node was nearly full. Following every way in which a rule's query can end found two more. Each has a test in `internal/query/rules_test.go` that failed first.

| The rule was blamed when | Now |
|---|---|
| The node was short of memory, or the tenant's dashboards or other rules held its share. | It starts again in a reserve. If the node itself has no room, it waits. |
| Few nodes were asked or left, so that one had more partitions to read than fit. | It starts again with an eighth of the partitions at a time, down to one. |
| It spent `max_query_seconds` waiting for nodes or cores. | Only its work counts. After ten more minutes it is given up and tried again. |

Rules take no seat and stand in no line, and a failed call, a lost majority or an unreadable partition already made them wait. The limits on series and points are the same on any day.

## Why a reserve

Calling every refusal for memory temporary is one line, and wrong twice. A rule that can never fit may be refused before it has shown that, every time, and would hold its group for ever. And two that each fit alone can refuse each other for ever, on different nodes.
Letting a query wait inside its allocation would deadlock, since it holds a core and some memory meanwhile.

So a rule that is crowded out gives everything back, and queues for room that only one query has at a time. There it either finishes or is shown to be too large. A node has two reserves, one for reading and one for putting answers together,
since the holder of the second waits for the first on other nodes. The price is that the first attempt is wasted, and that queries may hold half of `--memory` and not a quarter, if that much is free.

## What is left

- A rule within a factor of about two of its limit may pass on one day and fail on another: the replies to a lost hedge count as its memory, and with fewer nodes each has more of its work. A healthy rule must fail three times before it is blamed.
- On a node that stays too full, a large rule waits for as long as that lasts, even if it could never fit, and other replicas are not tried. `TidemarkAlertsDelayed` then says why.
