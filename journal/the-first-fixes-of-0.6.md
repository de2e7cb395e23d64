# The first fixes of 0.6

Date: 2027-01-10. Kind: record. Status: current.

**Problem.** Outside tests of f5a61808 had found more bugs than there was time to fix. We took them by harm, beginning with late samples, refused writes and standbys. [The changelog](../CHANGELOG.md#fixed-in-060) lists the fixes, and [the known issues](../docs/known-issues.md) what is left.

## What was found meanwhile

| Outside tests of | Found |
|---|---|
| f5a61808: the record of requests against the promises, the core, and clients and tools | G100 to G105, G120 to G122 and G140 to G150 |
| The fixes for late samples and pages | G200 to G207 |
| The fixes for second writers and access | G220 to G228 |
| The fixes for standbys, restores and old disks | G240 to G253 |

More than half were in the new fixes. Nobody has yet attacked the fixes for HA pairs, the block cache, imports, replays, resharding and the UI, or the fixes of these finds.

## What is worse than in f5a61808

We kept each of these fixes, because the bug that it ends does more harm.

| Now | The price of |
|---|---|
| [G201](bugs/g201-one-ended-pod-delays-punctual-services-pages.md): one ended pod delays other services' pages, from 18 s to about 89 s | No page for a late sample |
| [G205](bugs/g205-an-ended-named-host-delays-aggregates.md): one named host that ends delays its tenant's aggregates | No page for a cut site with one `instance` |
| [G220](bugs/g220-two-writers-on-one-clock-mixed.md): a query's raw samples change between two writers on one clock | No 400 for a sender that is only taken for a second writer |
| [G251](bugs/g251-a-reboot-without-the-bucket-waits-for-it.md): a node that reboots while a peer and the bucket are down waits | No lost write after a machine is rolled back |

One fault test has [a looser limit](changed-tests/a-sum-waits-for-a-members-gap.md), and a second reader found three more changes [not as strict](changed-tests/README.md).

## What went wrong

- **A condition on the cluster version was inverted in two places,** so a deletion at version 11 wrote a field that f5a61808 refuses. That broke every rollback. Three tests of the upgrade showed it, but only in the first full run of CI.
- **The fix for E348 was undone.** It kept resolutions back, and old spells still paged 700 s after the last fault.
- **A full run of CI starved.** The host withheld half of the machine's cores, and the pool still reserved all 32. Six fault runs timed out. We ran four of them again with priority, and they passed. [The pool](one-pool-for-ci.md) now leaves out what the host withholds.
- **Many new tests were never seen to fail without their fix.** For those, only the outside test's script showed the bug before and its absence after. Most new rows of `test/pool/costs.txt` are estimates.

## Leads

Each was seen once, and has no page.

- A paused node of the old cluster woke after the yield, and a complete answer of that cluster lacked 99 samples. The exception for an old node that is cut off may cover it.
- In the same run, which had a deletion and backfill, the gap was not filled within 120 s.
- On an overloaded machine, the first cluster had no record of the last minute, and the new one had all eight two seconds later.
- `TestWrongClocks` with seed 2 differed by 1 ms when it was replayed.
