# T1465: a source that sent only two shared counts was not awaited

Area: Late data

## How it showed

A reader of the fix of [T700](t700-a-site-of-shared-deltas-is-not-awaited.md) suspected it, and a real node showed it. Two named sources each added to `orders` and `refunds` in one request. One was cut off, and `increase(orders[3s]) < 100` paged.

## The cause

Two series without a host pass for two machines, so the intake never asked whether they were shared. The doubt that opened for those machines found no series that kept to the source, and ended at once.

## The rule, and the fix

A source that only adds to sums beside others is awaited, however many sums it has. From cluster version 10 on, an intake reports one with several as such, unless a label names a machine. It still counts as several hosts, and its doubt counts both its own series and the shared ones. So nothing that was awaited before is let go.

## The cost

As in T700, such a source must be released if it ends for good or changes its name. A node that has just started takes its first request for one of several hosts, so a cut within the next 62 s still pages. That is part of T700.

## The tests

`TestASiteThatSendsOnlySeveralSharedDeltasIsAwaited` failed before. `TestASourceOfSeveralSumsIsAwaitedForThoseThatAreLeft` has both sides.
