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
| [G254](bugs/g254-an-edit-during-a-cut-marks-whole-records.md): an edit during a cut can mark records that are whole | No unmarked answer from records that lack late samples |

One fault test has [a looser limit](changed-tests/a-sum-waits-for-a-members-gap.md), and second readers found six more changes [not as strict](changed-tests/README.md).

## What they cost

`tidemark-lab bench --no-cache --warmup 35s --duration 60s` ran on f5a61808 and 7c194b7b in turn, three times each, on a 32-core virtual machine that ran nothing else. No run had a wrong answer, or a false or missed page.

| | f5a61808 | 7c194b7b |
|---|---|---|
| Cores | 2.49, 2.68, 2.62 | 2.71, 3.07, 2.81 |
| GiB | 6.02, 5.92, 5.91 | 5.95, 5.97, 5.89 |
| Dashboard p99, ms | 31.0, 33.3, 32.9 | 38.6, 33.8, 28.7 |
| Write p99, ms | 74.8, 74.9, 75.3 | 75.3, 75.9, 74.7 |
| Median delay of a page, s | 32, 30, 31 | 28, 32, 36 |
| Waiting for the host's processors, s | 3, 3, 22 | 76, 28, 2 |

That is about 7% more cores, which we have not traced. A firing or recording rule now takes two queries a window, where it took one.

`make check-cost OLD=f5a61808` ran once on 2dee7e0b, beside other tests, while the host withheld half of the cores. It gave 2.93 cores before and 2.82 after, and 8.92 and 8.85 GiB. Rules took 1.47 times as much.
Dashboard p99 was 678 and 593 ms, and write p99 631 and 812 ms. Those times are the crowded machine's, so the run needs repeating on a quiet one.

## What went wrong

- **A condition on the cluster version was inverted in two places,** so a deletion at version 11 wrote a field that f5a61808 refuses. That broke every rollback. Three tests of the upgrade showed it, but only in the first full run of CI.
- **Nobody had run the tests of real processes on the merged fixes.** Six failed for other reasons than a crowded machine. One was a fault in the fix of E386, one is G254, and one lacked a row for a new route. [The others were changed](changed-tests/second-writers-stale-intakes-and-notices.md).
- **Seed 2 of `TestWrongClocks` replayed differently in 4 runs of 72.** A node with a wrong clock took the time of whichever peer a map gave first, and those differ by a millisecond. It now goes by their order, and 100 runs were alike.
- **The fix for E348 was undone.** It kept resolutions back, and old spells still paged 700 s after the last fault.
- **A full run of CI starved.** The host withheld half of the machine's cores, and the pool still reserved all 32. Six fault runs timed out. We ran four of them again with priority, and they passed. [The pool](one-pool-for-ci.md) now leaves out what the host withholds. With that, 52 of 53 passed, and `fan-out` did when run again with priority. No run of `.ci/run` has passed in one piece; we ran its stages apart.
- **Many new tests were never seen to fail without their fix.** For those, only the outside test's script showed the bug before and its absence after. Most new rows of `test/pool/costs.txt` are estimates.

## Leads

Each was seen once, and has no page.

- A paused node of the old cluster woke after the yield, and a complete answer of that cluster lacked 99 samples. The exception for an old node that is cut off may cover it.
- In the same run, which had a deletion and backfill, the gap was not filled within 120 s.
- On an overloaded machine, the first cluster had no record of the last minute, and the new one had all eight two seconds later.
