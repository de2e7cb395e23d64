# Who learns that series were rejected?

Date: 2027-01-08. Status: current.

**Problem.** The remedy for a burst hid real pages. After `tidemark tenant reject checkout_total`, a healthy pod began to fail. Its `checkout_total{code="500"}` was new, so it was rejected. Its alerts stayed inactive with no note, answers were complete with no warning, and `TidemarkSeriesLimit` had resolved. The full tenant's `ALERTS` were not stored either.

We reasoned about four places for the knowledge, and built the last.

| Place | For and against |
|---|---|
| The settings alone | No format. But a tenant with `over_series_limit=reject` would have every answer marked though nothing was lost, and `allow` would unmark the past |
| A series that the intake writes | No format. But every query would have to read it, and it would show in the tenant's listings |
| The log of the tenant's first partition | Never out of date. It needs an entry, a part of the snapshot, a call and a field in each scan's reply |
| **The tenant's record in the catalog** | Every node has it in memory, so a query pays one comparison. A final refusal needs the catalog already |

**Invariant.** Before a sender is told to drop a new series, the catalog has a rejection that covers its metric and the times of its points. Merging rejections only widens them, which `TestRejectionsStayBoundedAndForgetNoLoss` checks.

**Cost.** A note is a lease of ten minutes, renewed after five. On fake time, 30 senders of three metrics took at most 15 changes in an hour. By arithmetic, if all of 30,000 tenants were rejecting at once, that would be 100 changes a second, and more where several nodes renew at the same moment. We did not run that.

**It marks too much** by up to a minute before and ten after, by whole metrics, and by all that a reading group records. **It marks too little** on a node whose copy of the catalog is behind, and until an upgrade is finalized. A recording rule that is added meanwhile is marked from the next renewal.

Second reading: agreed that a missing mark is no wrong answer. The answer has every acknowledged point, the tenant chose the rejection, and the sender got 400. The mark could be made exact as retention's is, by a version in the probe, but each tenant's rejection would then make every lagging node's reads wait for the catalog. This is from reading the code.

## `ALERTS` of a full tenant

They stopped at 90% of `max_series`, so that a flood of alerts could not get a sender stuck. Simply raising that would bring the stuck sender back. So a group whose `ALERTS` are at most a 20th of the limit may go over it, half as far as recorded series may, and a larger one stops as before.

## What is left

These are the author's doubts. They come from reasoning, unless a run is named.

- Many small groups' `ALERTS` can now take the senders' room.
- Nobody checked that a backup or a revived catalog carries rejections.
- A group whose flow cannot be decoded makes a rejection cover every metric. Only `Register.Note` refuses a note at version 8, and `Catalog.Apply` does not.
- No test covers `noteRejection` beyond a tenant's share, or a rule's warning in the browser.
