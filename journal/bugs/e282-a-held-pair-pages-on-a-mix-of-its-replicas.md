# E282: while a tenant is held, one replica's later delay pages for a pair's old, whole samples

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** two ordinary faults: any hold of the tenant, and one replica of an HA pair being late at any time during it. Default settings
- **Promise:** "One dead or late replica causes, loses and delays no page" (S8); an early alert "has the same start and end as it would have had later" (docs/rules.md, While a tenant is held; R8)
- **Shown:** 3 of 3 runs, and once by chance in a run under faults. The control, without the delay: 0 of 1

Hosts breach for two scrapes, and the rule's `for` needs three. Both replicas deliver every one of those scrapes on time.

Another site is cut off at 45 s. From 100 to 125 s one replica's samples are delayed. At 123 s two hosts page, with starts of 35 and 40 s.

In the chance case the group later caught up. `ALERTS` and the history then said `pending` and `cleared` for the alert that had paged.

## The cause

Fairly sure, from reading. Once a half is late, `internal/query/scan/late_halves.go` has early passes skip all that it has sent since the tenant's watermark (`LateAfter` in `internal/query/read.go`). That includes times at which it was whole and punctual.

The replay starts from pending alerts that were found with that half. So it makes a failover at the watermark, and the burst counts one scrape longer. Q49 allows that only at a real failover.

## The fix

The nodes say when a late half first fell behind with any selected series, and the pass leaves out only what it has sent since. So a replay changes halves only where one was really late. A node of the last release does not say, and its reply counts from the watermark as before.

## The test

`TestALateHalfIsPassedOverOnlyFromWhenItFellBehind` in `internal/query`.
