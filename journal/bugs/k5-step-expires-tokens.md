# K5: a step of the clock expired tokens at once

Area: Clocks

## How it showed

During a step of a year that lasted 5 s, a token for 90 days got 401, on which senders drop their data. A step back let an expired token write again.

## The cause

The authorizer read the raw wall clock.

## The fix

It goes by [the node's time](k1-pagers-by-a-wrong-clock.md). A token that has expired by that, but not by [the earliest time](s3-wrong-date-deletes-history.md), gets 503, so a start with a wrong date costs no data either. That 503 holds no watermark, or a token that really has expired would stop its tenant's alerts.

## The tests

`TestAStepExpiresNoToken` is the case that first showed the bug. It fails with a binary of 18c2b0d, and passes now. `TestATokenThatOnlyALeapHasExpiredIsToldToTryAgain` covers the 503.

## What it cost

A token that expires while the whole cluster is down gets 503 for six hours, and 401 only then.

## What failed first

Nothing.

## How it was attacked

By reading: a single node that starts with an old date takes a token that expired after that date, until its clock is set right.

A second reader ran the first case again, and it passed. The start with an old date was tried on a real process, and is [K18](k18-old-date-revives-tokens.md). A node with only the query role judged tokens by its own clock, which is [K16](k16-node-without-replicas.md). Both are fixed.
