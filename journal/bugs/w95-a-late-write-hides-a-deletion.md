# W95: a total beside a lost block paged for a deletion that a late write undid

Area: Rules and the pager

## How it showed

In an attack on [D15's early totals](d15-lost-block-stops-a-group.md), in simulation. A recorded series was deleted just before the total's query, and the same points were written again just after it.
Both comparisons saw the series, the total did not, and `sum(each) < 5` fired from 110 s, in spite of a `for` of a minute.

On real nodes that takes a deletion and a late write within one pass, such as a former leader's or one that had timed out. [Later writes are kept](../../docs/deleting.md), even at the same timestamps. It was not tried there.

## The cause

The comparisons and the total were separate queries. That the first and the last agree does not show what the one between them read.

## The fix

The early totals were taken out. A view is a lower bound, and an answer does not say which deletions its replicas had applied, so the ruler cannot tell this pass from a sound one.
The case is rare. But the early totals only saved a page from being late, and this was their fourth false one.

## The tests

`TestATotalBesideALostBlockDoesNotPageForADeletionThatALateWriteUndoes`, in `internal/ruler`, fails with the early totals, whether they count points or compare series and values.

## What it cost

A total of its own group's recorded series waits again while another rule of the group needs a lost block. That is part of D15, whose marked test has its mark back.

## How it was attacked

A second reader compared the code with 5b0c127d. `rules/early.go` is the same. `early.go` differs only by the check for a catalog that is behind (W44, W57), and `checkGaps` in `rules/replay.go` only by the gaps of recorders that have left (W81, W84).
They ran the ruler's tests of lost blocks, and three that had been removed. Those failed where they demand an early total, and [two are back](../changed-fault-tests.md) without that demand. No real nodes were run.
