# G430: a pair had no rate over two intervals just after a takeover, if its clocks differed

Area: Queries, the UI and the commands

`TestAPairHasOneServersRateThroughARollingRestart` showed it with fresh seeds. It [had been put down](../cheap-pairs.md) to the limit of [Q7](q7-pair-looks-like-a-reset.md).

## The cause

The clocks put over an interval between one half's last scrape and the other's first. A range could then have only the second of those. A rate reached back before its range only if both halves had a sample in it.

## The fix

It also does if its only half has just come, and another has scraped within an interval and a half before that.

## The tests

`TestAShortRateReachesBackToTheHalfThatHasJustGone` in `internal/query`, and the [first test](../changed-tests/two-tests-of-pairs-with-fresh-seeds.md) with 200 fresh seeds.
