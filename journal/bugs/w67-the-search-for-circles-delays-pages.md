# W67: the search for circles delayed a tenant's pages

Area: Rules and the pager

## How it showed

We found it by timing [W49's fix](w49-a-gap-between-groups-that-read-each-other.md), which caused it. With 4,000 recording rules whose selectors name no metric, the search took 25 seconds, and it begins again after each change to the tenant's rules.
Every group of the cycle that had or read a gap waited for it. Each of those takes one of the 32 places that a tenant has on a node, so its other groups could wait too. Other tenants lost only the processor's time.

## The cause

Each rule was a group of its own in a graph that lists all that a group may read. Where most rules may read most others, each list has them all.

## The fix

A rule now leads to the metrics that it names, and a metric to the rules that record it. Rules whose other selectors have the same matchers on the name share one node, which leads to the metrics that those admit. The circles are the same.

| Recording rules in one cycle of groups | Before | Now |
|---|---|---|
| 4,000 whose selectors name no metric | 25 s | 0.01 s |
| 20,000 of those | Not timed | 0.05 s |
| 4,000, each with a pattern of its own that admits all names | Not timed | 0.09 s |
| 4,000, each with a pattern of its own that admits none | Not timed | 0.4 s |
| 20,000 of those | Not timed | 6.6 s |

The last rows are not linear, since only trying a pattern on a name tells whether it admits it. The graph of groups has always tried the same patterns on the same names after each change, though it gives up after about half a second for each group.
The search gives up after that much for each rule, as it did, since to give up sooner would join rules that are in no circle, and could end a gap too soon.

## The tests

Both are in `internal/ruler/rules`. `TestTheSearchForCirclesDoesNotListEveryPairOfRules` bounds the memory that is allocated, in place of the time. The old search took nine times that bound.
`TestCirclesAreTheRulesThatReachEachOther` compares the circles of random rules with what following every pair gives. The old search passes it too.

## What it cost

Nothing.

## What failed first

Nothing.
