# W93: an alert pages for a hole whose gap no survivor of a recovery has

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. So a recovery has nothing to forget, which `TestNoReaderPagesForAFaultOfWhichNoSurvivorOfARecoveryKnows` asserts.
The sections below are from before that.

## How it shows

[W57's page](w57-a-revived-catalog-forgets-a-gap.md) admitted it, and a test now shows it. A recording rule had a hole and was deleted, and the catalog took its gap. That catalog was lost, and a copy from before the rule was revived.
The rule's partition had lost its state too, or 2,048 later gaps had left its groups. An alert that counted the metric's points over two hours paged for the hole.

## The cause

The gap was in two places, the catalog and the partition, and both have lost it. A partition remembers only its last 2,048 former gaps, so that takes a copy of the catalog that is older than all of those.

## Why no fix is possible

The survivors have just what they would if a sender had written the metric and really missed those points, for which the page is owed. A partition that has forgotten gaps knows that it has, but not of which tenants, metrics or times.

It could keep more, but gaps do not expire and its room must have a bound. So beyond any bound it keeps two histories alike, of which one has a hole in some metric at some time and the other has none.
The stored points can be the same too, since a series that was left out leaves none. A count that is too low there must not page in the first, and is owed a page in the second. A false page can only be traded for a lost one.

## What was tried

We built that trade. A partition merged each gap that it forgot into one span for its tenant and metric, and beyond 64 metrics into one for all of the tenant's. A revived catalog kept the version of its copy, and got only the spans with a gap that it might lack.
The commit is "rulestate: try summarizing each tenant's forgotten gaps for a revived catalog (W93)", and the next takes it back.

In the simulated world the forgotten gap then paged no more. But a breach between two forgotten holes of one metric never paged, which it does without the summary. Beyond its 64 metrics the summary would also hold the readers of what senders write.
The merged gaps of [W92](w92-a-merged-gap-holds-for-its-whole-span.md) make that trade, since nothing warns an operator of them. Here it would follow a recovery, after which the operator can silence the alerts with long ranges, and cannot get back a page that never came.
So we stopped there. The attempt had neither its place in the snapshots nor a cluster version, and ran on no real node.

## The tests

`TestNoReaderPagesForAGapThatNoSurvivorOfARecoveryHas`, in `internal/ruler`, has both cases and is marked as expected to fail. `TestABreachBetweenTwoForgottenGapsPagesAfterARecovery` is the other side, and misses its page with the summary.

## How it was attacked

A second reader agreed that nothing can be done for a partition that has lost its state. For the bound of 2,048 they held that a summary was unbuilt rather than impossible, and a third reader then made the attempt above.
