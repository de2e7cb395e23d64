# K13: a wrong date that stayed for six hours deleted data, whatever the senders said

Area: Clocks

**It came back with [running time](../running-time.md#how-it-was-attacked),** after a whole retention instead of six hours, and is fixed again. The sections below describe the first fix.

## How it showed

On a fake clock, a single node started 31 days ahead and was left so. After six hours it took that date as proven, and so would have expired its points. That happened without senders, and also when two of three senders had the true time.

## The cause

[S3's fix](s3-wrong-date-deletes-history.md) took running for proof. But a wrong date may well stay for a weekend.

## The fix

A leap is proven only if senders also agree with the new time. Those that agree must outnumber those that are over 15 minutes behind, so one agent on the node's own machine does not speak for the rest.

## The tests

`TestALeapThatSendersDoNotShareIsNeverProven` failed in both forms without the fix. Two tests of the six hours [have gained a sender](../changed-fault-tests.md#a-leap-is-proven-only-with-senders).

## What it cost

After a long stop, a cluster that has no senders keeps its points for longer than their retention, by the length of the stop, until a sender comes. Tokens get 503 in place of 401 for as long after they expire.

## What failed first

Nothing.

## How it was attacked

With senders that all share the wrong date. That is [K19](k19-wrong-date-that-nobody-contradicts.md).

A second reader ran its tests again, and read what goes by the proven time on a cluster that stays idle after a long stop. Points and ended silences are kept for longer, and no page waits for it.
