# A74: an expired token or a small node's 413 makes senders drop points

Area: Queries, the UI and the commands

## How it showed

A node with 128 MiB answered 413 to a valid remote write of 150,000 points. Prometheus drops such a request, though a larger node would have stored it.

## The cause

A request was cut into parts only by the bytes of its labels, and remote write 1.0 mostly not at all. What did not fit was called too large.

**The rule:** a status on which senders drop their data is only for a request that no node would take.

## The fix

A request that does not fit is decoded again, in parts that are cut by their whole size. If that fails too, as when the body alone is too large, it still gets 413. Commit 7ea51fe8 answered 503 there, so that nothing was dropped. But the sender was then stuck, and held other senders' alerts without end, so that was undone: [T1183](t1183-a-request-that-never-fits-held-alerts.md).

We first cut every large request by its size. A test of one huge series then failed, because parts need the body beside them, and a whole request does not.

## Why we kept 401

We argued from two histories. In one, an operator has forgotten to replace a token, and does so an hour late. The sender should have kept its points, which takes 503.
In the other, the token was given for a trial, and its expiry is meant to shut the sender out. That takes 401: on 503 it would retry for ever and fill its queue, and its logs would blame an outage.
Both leave the same token and the same requests. We kept 401, which is what the administrator asked for, and what programs that renew a token react to. Nothing is acknowledged, and the sender's alerts wait in both histories.

## The second reader's verdict

An outside test of the fixes to the intake did not agree. The argument is only about the token, and its histories do not need different answers: a 503 that names the expiry, for a bounded grace, stores nothing of the trial and saves the forgetful operator's points. docs/security.md already has such a 503 after a long stop. An administrator who wants 401 at once can also leave different evidence, by revoking the token.

## The grace that was taken back

Commit a1c6ed81 answers a live write with 503 for a tenth of its expired token's life, and a day at most. The next commit reverts it: the manual of 1a1dfa2e promises 401, and programs renew their tokens on it.

## The tests

`TestASmallNodeTakesALargeRequestInParts` and `TestARequestThatWouldFillASmallNodeIsRefused` in `test/cluster`. `TestASenderWithAnExpiredTokenIsToldToKeepItsPoints` is marked as expected to fail. So is `TestAValidRequestThatIsLargerThanASmallNodesAllowanceIsStored`, for the 413.

## The grace is back

An expired token's live writes get 503 again, for a tenth of the token's life and a day at most, as in a1c6ed81. Lost points weigh more than a program that renews its token only on 401, and the changelog names that change. Reads and backfill get 401 at once, and so does everything once the token is revoked.
`TestOnlyTheWritesOfATokenThatHasLatelyExpiredAreToldToTryAgain` has the bounds. The marked test gave its token one second of life, which earns no grace worth the name, so it now has a token of 90 days.

The 413 stays. It is a clear refusal that names `--memory`, nothing is acknowledged, and the 503 in its place was worse (T1183). `TestARequestThatWouldFillASmallNodeIsRefused` asserts it.

## The fix that ended it

A second reader had found the 413 to have no fix, since a 503 stops a sender for good if nobody raises `--memory`. An outside review of f5a61808 did not agree: a shortage may cost time, but no sample, and a body has at most 32 MiB, so some node takes it.

A shortage of memory is now always 503. So that the retry can succeed, each pool has one overdraft. A request whose body exceeds any share may have it while the node stays under 90%, and is stored in parts.
Spooling the body to disk would also have needed decoders that stream. Refusing to start under 512 MiB would have stopped nodes that work.

What it costs is [T1183's](t1183-a-request-that-never-fits-held-alerts.md): a sender whose new series never fit is stuck, and its tenant's alerts wait, until the sender or the memory is changed. That has always been so for the same series in requests of ordinary size.

`TestAValidRequestThatIsLargerThanASmallNodesAllowanceIsStored` lost its mark. [Two tests changed](../changed-tests/old-disks-and-small-nodes.md).
