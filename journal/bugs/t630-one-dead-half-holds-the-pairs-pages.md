# T630: one dead or stuck half holds pages that the other half has all the points for

Area: Late data

Harm: Lost pages

Cause: HA pairs

**This bug is open.**

## Known issue

One dead or stuck replica of an HA pair holds alerts for which the other replica has all the samples. Sums, absences and recorded series wait for it as for any sender. Give both replicas one `X-Tidemark-Source`, and a dead replica holds nothing.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes with a dead half, and 3 of 3 with a stuck one (`--stuck`). The control, a dead half in a shared source, passed 2 of 2.

Two real Prometheus servers are a pair. One fails at second 0. At second 10 an incident begins, which the other delivers on time. These are the seconds at which the pages come:

| Alert | Dead, one source (control) | Dead, a source for each server | Its uploads break off, one source |
|---|---|---|---|
| On one series | 43 | 43 | 43 |
| `sum(rate(errors)) / sum(rate(requests))` | 38 | 129 | **none in 240 s** |
| Sloth's burn rate, on recorded ratios | 48 | 138 | **none in 240 s** |
| `histogram_quantile` of a recorded sum | 33 | **none in 900 s** | **none in 240 s** |
| `absent(leader)` | 33 | **none in 900 s** | **none in 240 s** |
| `TidemarkSourceSilent` | none | 103 | none |

One run waited 900 s, and the others 240. The manual allows both setups: "Give each Prometheus server, pair or site a header of its own". By the documents, the dead half is awaited for `patience_seconds`, and the stuck one for as long as it fails.

A59 is the last column for senders in general. But a pair is run for just this fault, and is promised the opposite.

## The cause, as the tester gave it

By reading. Only `CheckSeries` in internal/query/scan/lagging.go knows of pairs. The tenant's watermark, `Unseen` and `Strangers` wait for a half as for any sender. Every aggregate and absence goes by those, and so does every rule that docs/rules.md has wait for the tenant's watermark.

## The same mistake elsewhere, and a fix that would end its whole kind

A half with a backlog should do the same (not run). Let a trouble or a source carry its replica label, and have it hold only `up` (see T621) while a source with the other halves of its series is on time. At the least, tell users to give a pair one source, and correct sending.md.

## What has been tried

The manual now tells users to give a pair one source. No fix has been built.

A source would have to be known as nothing but a half, whose every series a punctual partner also sends. The census of sources counts series by their last write, and knows nothing of partners, so that is a new entry in the log. It is not safe by itself either: a half that is cut off can hold a new target that the other cannot reach, as in [T621](t621-a-new-targets-up-does-not-wait.md). Its series would undo an absence. So the release must also know that the partner's `up` has no 0.

We also read through a smaller fix, and did not build it: let the census count a silent half whose partner has gone on as a series that has *moved*. It needs no new entry, but a source has moved once three quarters of its series have. So a half that is only late, and has a quarter of its series alone, would page falsely. And the release would cover `up`, so a 0 of the partner's would page before the late half's 1 has come. A fix must keep the wait for every series without a punctual partner, and for every target that the partner fails to scrape, for as long as the silence lasts.

## The test

`TestASilentHalfWhosePartnerIsPunctualHoldsNothing` in `internal/partition` is marked as expected to fail. So is `TestADeadHalfWithItsOwnSourceHoldsNoAbsence`, which has real processes and may also pass. The stuck half has no test.
