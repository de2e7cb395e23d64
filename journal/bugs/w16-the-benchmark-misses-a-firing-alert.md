# W16: the benchmark counted an alert that was firing as missed

Area: Rules and the pager

## How it showed

In `balancer-down` after a short warm-up, 88 pages were counted as missed. All had begun falsely, and were still firing when their hosts really died.

## The cause

An alert with too early a start was counted as false, and then ignored. It keeps that start, so it was never counted as paged.

## The fix

The benchmark remembers the latest end of each false page. One that was still firing when the true page was due excuses that. It still counts as false.

## The tests

`TestAnAlertThatBeganTooSoonIsNotAlsoMissed`, in `lab/pager`, failed on the code from before the fix. The whole benchmark was not run again.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

`TestAFalsePageThatHasEndedExcusesNoMissedOne` checks that the count has not become lenient.

A second reader ran the case that showed the bug again, and it passed. The whole benchmark has still not been run again.
