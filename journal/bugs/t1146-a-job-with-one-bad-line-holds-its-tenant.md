# T1146: a job that posted the same result again, with one bad series, stopped other hosts' pages

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [A29](a29-a-sender-that-repeats-a-request-that.md), and no release had it.

Every 20 s a job posted its last result, dated at its last run. One series had no name, so it got 400. A host of a punctual scraper at the same address died, and had not paged after 300 s.

## The cause

A rejected request that came again counted as a failure for as long as it kept coming.

## The rule, and the fix

A sender that holds nothing back must hold no page. The fix of A29 was undone, and that bug is open again. A bound on the wait would still have made these pages later than in 1a1dfa2e, at each of the job's new results.

## The tests

`TestAJobThatGets400AtEachRunHoldsNothing`.
