# The exceptions for senders

Date: 2027-01-02. Kind: record. Status: current.

[The list of promises](../test/promises/PROMISES.md#where-the-documents-promise-less-than-the-brief) ends with the exceptions that the documents made to the brief. This page takes those about senders that are late, stuck or kept out.
The exceptions' numbers are not those of the bugs whose ids begin with X. Every test named here was run for this page, and passes unless it is marked.

| Exception | Gone | Left |
|---|---|---|
| X1, a sender that reaches no node | A flood of connections ([H18](bugs/h18-a-full-accept-queue.md)) | One sender's own way, and a queue in front |
| X2, a sender later than the lateness | One that is always late, by up to a horizon ([H17](bugs/h17-a-sender-that-is-always-late.md), [H21](bugs/h21-late-senders-without-a-steady-age.md)) | Its first late points, and greater ages |
| X9, new series | Those at a stuck sender ([H8](bugs/h8-new-series-behind-a-waiting-sender.md)), and those of a scraped or named target ([W14](bugs/w14-new-series-of-a-known-host.md)) | Those in a request that names nobody |
| X10, a stuck relay or a new address | All ([F11](bugs/f11-hosts-of-a-stuck-relay.md), [F15](bugs/f15-series-not-tied-to-their-sender.md)) but one case | A host that seems to report for itself, and stops later than an unknown sender |
| X11, a point out of its rhythm | In a silence, unless the series is written by a timer, and in a request that names its target (F15) | In a request that names nobody |
| X12, the load balancer | The ten minutes and the hour ([F2](bugs/f2-waits-ended-on-a-timer.md)), and each outage with a sign ([F16](bugs/f16-direct-writer-after-a-start.md), [H15](bugs/h15-a-sample-of-tenants-that-have-left.md), [H16](bugs/h16-health-checks-that-stopped.md)) | One or two tenants, without any sign. Without `--external-url`, a tenant that also writes straight to a node ([H19](bugs/h19-a-tenant-that-feigns-an-outage.md#what-it-cost)) |
| X15, backfill and a clock that is ahead | A clock that is ahead by up to a horizon, once senders write (H17) | The rest |

## No sign at all: X1, X2 and X12

Let a host stop for good at a time *t*. The brief demands its page, so that comes at some *t* + *w*. Now let the same host live, and let its points from *t* on take longer than *w* to reach any node.
They may be rejected by a firewall (X1, X12), wait in a proxy that has not yet opened a connection to a node (X1), or wait in the sender (X2). Up to *t* + *w* the nodes get the same packets in both histories, so the page comes in both.
Only a wait without end is never false, and then no dead host would ever page. A tenant chooses *w* with `lateness_seconds`.

[P16](bugs/p16-a-lone-tenant-that-reaches-nothing.md) has this in full, and `TestALoneTenantWhoseSendersReachNothingPagesNobody` shows it, marked.
The outages that do leave a sign are in `TestABalancerThatIsDownForOverAnHourPagesNobody`, `TestADirectWriterDoesNotHideAnOutageOfTheBalancer` and `TestACutUplinkPagesNobody`.

## A sender that is always far behind: X2

Here there is a sign, and waiting is possible: the watermark could stay behind any steady age. But one host whose clock is a year slow would then put off its tenant's aggregates and absences by a year, which is a page that never comes.
Its requests are the same as those of a host with a true clock and a long path. So some age must be too great, and a host beyond it pages. The bound is the tenant's `retry_horizon_seconds`, which already says how long its senders may keep a point.
`TestTheWatermarkStaysBehindASenderThatIsAlwaysLate` has both sides. A sender that writes less often than once a horizon is not followed from one request to the next.

## A request that names nobody: X9, X10 and X11

Tidemark knows that some request failed, and the series in question looks whole. [F15](bugs/f15-series-not-tied-to-their-sender.md#what-is-left) shows that waiting would hold every alert whose own series have arrived, and lists three weak signs that are not used.
`TestASeriesThatLooksWholeAwaitsARequestThatNamesNobody` shows it, marked. What is gone is in `TestNewSeriesBehindAWaitingSenderAreAwaited`, `TestANewSeriesOfAKnownHostIsAwaited`, `TestTheOtherHostsOfAStuckRelayAreAwaited` and `TestEverySeriesThatAFailingSenderMayHoldIsAwaited`.

## Backfill, and a clock that is ahead: X15

We ran nothing for these two.

The mark of a backfill is its sender's word that alerts should not wait. Before the first such request there is no sign, as above. After it, a sender that wants to be awaited need only leave the mark off.
To await it all the same would stop a tenant's alerts for as long as it imports its history, with no way to ask otherwise.

A new single node whose clock is an hour ahead gets the same requests, at the same readings of its clock, as one with a true clock whose senders are all an hour slow, or which has no senders yet.
It has no peer and no log to ask. So it is the case of a sender that is always far behind, or of no sign at all, and has the same bound. Keep its clock right, or start three nodes.

## A second reader

The proofs hold. The table claimed too much for X2, since two kinds of sender that are always late were not awaited. Those were H21.
