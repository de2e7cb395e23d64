# F11: the other hosts of a stuck relay paged

Area: Late data

## How it showed

A relay sent each host alone and in order, without `X-Forwarded-For`. One host was over `max_series`, and after 90 s the 11 behind it paged.

## The cause

A target that had always come alone was taken for its own sender.

## The fix

Without addresses, a stuck sender explains any series that fell silent in its trouble's span. The old rule still decides which series may have holes, since only the failed request can leave one.

## The tests

`TestTheOtherHostsOfAStuckRelayAreAwaited` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

Without `X-Forwarded-For`, a host that dies just as another gets stuck pages only once that one is mended. The two leave the same record.

## What failed first

One case of a test with HAProxy demanded that page at once, and [was changed](../changed-fault-tests.md#a-stuck-sender-holds-wide-alerts).

## How it was attacked

Its other case, with addresses, must still page at once.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
