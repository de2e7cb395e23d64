# Q24: a slow pair's failures were judged by the wrong half's interval

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q22](q22-a-slow-pair-pages-for-one-half.md) let a half start with a failed scrape, at an interval of 15 minutes, while the other missed nothing. The pair paged. In another history a half that scraped every half hour failed 20 minutes after the death of one that had scraped every minute. That 0 was never shown.

## The cause

A slow half's failure was judged only by the time since that half's own last scrape. With none in sight nothing could excuse it, and with one long ago a dead half could.

## The fix

The other half excuses it if that is not overdue by either half's last interval. The merge looks 62 minutes back for those, as it does for [Q9](q9-slow-pair-counts-twice.md), so this also serves an hourly pair.

## The tests

`TestASlowHalfThatStartsWithAFailurePagesNobody` and `TestAFastHalfThatHasDiedDoesNotExcuseASlowOne` in `internal/shard/pair` are the first cases. Both failed without the fix.

## What it cost

If no half shows an interval, a success up to 62 minutes old excuses a failure, so the page comes with the next scrape. A series with such a failure is read a third time.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first test fail without the fix, and [compared the merge with that of `16d2cac`](q27-a-flaky-half-was-taken-for-a-slow-one.md#the-tests), which showed no harm from it at intervals of up to two minutes. They made no new histories of slow pairs.
