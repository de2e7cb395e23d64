# What becomes of the gaps that version 8 left in recorded series?

Date: 2027-01-10. Status: current.

Since version 9 a recorder [owes its window](owed-windows.md), and no gap begins. But 1,700 lines still read the stored ones in every step, passed them on to the rules that saw them, and bounded what a missing point could have been.
Their tests took a quarter of the processor time of all raced package tests. All that is at 375ddd35.

| Option | Verdict |
|---|---|
| Forget them | By argument only. A full stop from version 8 would page for each recorder that was set aside just before |
| Refuse version 8, and have it pass through 0.4.0 | It does not help: 0.4.0 keeps the gaps, and even adds to them |
| Have each rule wait until all gaps are in the catalog | By argument only. Rules would need the catalog's majority, and every node, before their first window |
| Treat each as a hole that holds pages, as lost points do | Built first. An alert whose newest points were all missing was then reported as held, which `TestFinalizingAnUpgradeInAGapPagesNobody` forbids |
| The same, but no alert starts while its newest points lie in the gap | Kept. It takes 170 lines, and no new format |

A leader copies its partition's gaps to the catalog once, so that they outlast their rules. Until then a reader learns of them with its dependencies' progress, as before.

What is lost: a range that still covers a gap two hours after its end goes by the stored points, and an alert may end for a gap. Both also hold after `rules skip`.

`TestAGapOfVersion8HoldsThePagesThatItMayCause` tests both sides, before the catalog has the gap and after its recorder has moved. The tests of the deleted behaviour went with it.
