# T828: a retry, another node or a restart at finalizing doubled a sum

Area: Queries, the UI and the commands

## How it showed

In an outside test of T341's fix, a gauge of 100 was renamed by finalizing. Its sum was 200 if the export was retried across that moment, or if the next went to a node that had restarted or had taken no write. We knew that a retried delta counted twice, too. No release had the fault.

## The cause

The old name's stale marker had the time of the retried point, and gave way to its value. And only a node's memory said that markers were due.

The broken rule: a request's series do not depend on which node takes it, or on which side of finalizing.

## The fix

Finalizing [no longer renames any series](t825-finalizing-paged-for-renamed-series.md), and that page has the options and the cost.

## The tests

`TestFinalizingRenamesNoOTLPSeries` retries gauges and deltas across it.
