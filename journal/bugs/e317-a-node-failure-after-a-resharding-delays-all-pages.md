# E317: for five minutes after a resharding, a node's failure delays the pages of punctual hosts

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (late pages)
- **Takes:** an ordinary fault, within about five and a half minutes of a resharding
- **Promise:** the target for "one host, whose own samples arrived on time" is 25 s when a node fails (`docs/guarantees.md`, "How late a page may be"). Its list of exceptions has no resharding.
- **Shown:** 3 of 3 runs. Control (no resharding): 0 of 1.

Twelve hosts write every 5 s, and miss no sample. Their tenant goes from 1 partition to 16. One of three nodes is then killed and started, and all hosts breach `load > 0`.

| The kill comes after | Pages come after |
|---|---|
| No resharding | 17 s |
| 28 to 330 s | 81 to 85 s for 11 or 12 hosts |
| 700 s | 17 s |

The pages wait for the tenant's whole hold. When faults followed one another, as in a rolling upgrade with kills, one came about four minutes late, and several breaches became one notification. A resharding without a fault delayed nothing.

9bd76629 does the same. But tenants now start on one partition and are resharded by the cluster, so nobody picks the moment.

## The cause

Fairly sure. `appendIfLagging` in `internal/query/scan/lagging.go` judges each partition's part of a series alone, over `watermark.History`, which is five minutes. The part in the old partition looks like a series that has stopped, so it is awaited.

## The same mistake elsewhere

Not looked for. The checks for confirmation read series in the same way.

## The fix

That of [E225](e225-after-a-resharding-healthy-hosts-wait-for-a-silent-site.md), which has the same cause.

## The test

`TestThePartThatASeriesHasLeftIsAwaitedOnlyUntilItsNextPointWasDue`.
