# A74: an expired token or a small node's 413 makes senders drop points

Area: Queries, the UI and the commands

Harm: Lost data

**A part of this bug is open.** A review of the documents of 1a1dfa2e found it among our limits.

## Known issue

A sender whose token has expired gets 401, on which most senders drop their points. Replace tokens when `TidemarkTokensExpiring` fires, a week ahead.

## How it showed

A node with 128 MiB answered 413 to a valid remote write of 150,000 points. Prometheus drops such a request, though a larger node would have stored it.

## The cause

A request was cut into parts only by the bytes of its labels, and remote write 1.0 mostly not at all. What did not fit was called too large.

**The rule:** a status on which senders drop their data is only for a request that no node would take.

## The fix

A request that does not fit is decoded again, in parts that are cut by their whole size. If that fails too, as when the body alone is too large, it gets 503 with `node_too_small`. That counts as one sender's failure, so it delays the tenant's other alerts by a retry horizon at most. Telegraf still gets 413 at `/api/v2/write`, since it then splits its batch.

We first cut every large request by its size. A test of one huge series then failed, because parts need the body beside them, and a whole request does not.

## What it costs

A sender whose requests can never fit is stuck until `--memory` is raised or its batches shrink. On a node with under 256 MiB, that includes a compressed body of over 32 MiB, which the node cannot read far enough to reject.

## Two histories

In one, an operator has forgotten to replace a token, and does so an hour late. The sender should have kept its points, which takes 503.
In the other, the token was given for a trial, and its expiry is meant to shut the sender out. That takes 401: on 503 it would retry for ever and fill its queue, and its logs would blame an outage.
Both leave the same token and the same requests. We keep 401, which is what the administrator asked for, and what programs that renew a token react to. Nothing is acknowledged, and the sender's alerts wait in both histories.

## The tests

`TestASmallNodeTakesALargeRequestInParts` and `TestARequestThatWouldFillASmallNodeIsRefused` in `test/cluster`. `TestASenderWithAnExpiredTokenIsToldToKeepItsPoints` is marked as expected to fail.
