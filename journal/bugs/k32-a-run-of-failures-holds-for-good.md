# K32: a steady trickle of failed requests held a tenant's alerts for as long as it lasted

Area: Clocks

## How it showed

In a test of `watermark`, another request failed each second, or was stuck. Each was to be awaited for a retry horizon, but the watermark did not move in 20 minutes. One sender was enough.

## The cause

That of [K31](k31-many-late-senders-hold-for-good.md), whose fix covered only backlogs. Beyond 64 troubles, the oldest took in each later one.

## The fix

K31's rule now holds for every kind of trouble but refusals. A merged trouble awaits all that its parts did, so no choice of a pair lets a watermark pass too early.

A steady run of refusals still holds its tenant for as long as it lasts, as it did in the same test. A refusal awaits all later points, and so always spans a horizon.

## The test

`TestTheWatermarkFollowsALongRunOfFailedRequests` is the first case. It fails without the fix. It also demands that the watermark passes no request that is still awaited. We did not run it on real processes.

## What it cost

Failures of different senders are merged more often, and such a trouble holds the alerts of all. It needs cluster version 4, as K31 does.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. They then mixed failed and stuck requests of 300 senders at random, at six rates of up to three a second on average, for 500 s each. The watermark passed no request that was still awaited, and was never two horizons behind.
