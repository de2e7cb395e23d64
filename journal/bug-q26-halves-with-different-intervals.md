# Q26: halves with different intervals paged when only the faster one lost the target

**Part of this bug is [open](#what-is-still-open).**

## How it showed

A second reader of [Q22](bug-q22-a-slow-pair-pages-for-one-half.md) let one half scrape every 15 s and the other every 30 s, as they do while a new interval is rolled out. The first lost the target for 25 minutes, and the second missed nothing. `up` was 0 for all that time.

## The cause

The other half's last success had to be within one and a quarter intervals of the half that had failed.

## The fix

It may also be within one and a quarter of its own, if the points within a quarter of an hour show that.

## The tests

`TestAHalfExcusesTheFailuresOfOneThatScrapesMoreOften` in `internal/shard/pair` is the first case, and failed without the fix. `TestThePointsOfHalvesWithDifferentIntervalsDoNotDependOnTheRange` guards the margins.

## What it cost

If a half dies after some scrapes that were minutes apart, it excuses the other for about as long, so that page is later. With more than two senders, a series with a failure is always read twice.

## What failed first

The test also had an interval of ten minutes beside one of 15 s, which the fix does not mend.

## What is still open

That pair still pages, as `TestAHalfThatScrapesEveryTenMinutesExcusesTheFailuresOfAFastOne` in `internal/shard/pair` shows: a rule cannot always see two of those scrapes within a quarter of an hour. The halves [must still have the same interval](../docs/sending.md#pairs-of-prometheus-servers), and this fix only forgives a difference up to about seven minutes.

No fix has been built. The merge could look 62 minutes back for the other half's interval, as it does for [Q24](bug-q24-a-slow-half-starts-with-a-failure.md). It would have to tell a slow half from one that came back twice and died, which would else hide a real outage for as long.

## How it was attacked

A second reader saw the test fail without the fix, and found that it delayed the pages of pairs with one interval. That was [Q27](bug-q27-a-flaky-half-was-taken-for-a-slow-one.md).
