# G204: a receiver that had been mended still waited for the attempt that hung

Area: Rules and the pager

## How it showed

An outside test of 6b50865b found it, and no release had it. A webhook never answered, and the team applied an address that worked. The page came 114 s later.

## The cause

[Attempts had become longer](../slow-receivers.md), and nothing ended one when the configuration changed.

## The fix

An edit ends each attempt under way once that is 15 s old, without a record, so it is made again at once by the new configuration. A slow receiver may then get its message twice, with one ID.

## The test

`TestAnEditEndsAnAttemptThatHangs`.
