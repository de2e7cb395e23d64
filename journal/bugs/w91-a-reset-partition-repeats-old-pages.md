# W91: a partition that is reset repeats old pages

Area: Rules and the pager

**Fixed in cluster version 9.** The old pages are [listed in one report](../one-report-after-a-recovery.md), with those that were owed. The argument below allows only a page or silence, and overlooks that.

## How it showed

[W25's page](w25-an-edit-without-a-kept-revision.md) admitted it as a cost, and a test in the simulated world shows it. A breach paged and resolved. A quarter of an hour later the group's partition started again empty, as after `recover --reset`, and the breach paged and resolved again, with its old times.

## The cause

A group without a state begins at the time of its revision, so that it loses no window while its partition has no leader. A partition that is reset has no state of any group.
By the code, a "no data" alert then also goes through the lost points of all that time, as in [L56](l56-rules-page-for-lost-points.md).

Without W25's last fix, this happens to a group that exists, and to one that has been deleted and not finished. That fix adds the deleted group of a catalog that is revived as well.
We kept the fix. Without it such a group loses the pages of all its unfinished windows, and the repetition would remain for every other group of the partition.

## What was built, and taken out

The commit "ruler: note in the catalog how far each partition has paged, so that a reset repeats no old page" and two later ones had each leader note in the catalog, every five minutes, a time before which all pages had been delivered.
After a reset the windows before that time opened no page. Only the pages of the last seven minutes or so were then repeated, also on a real node.

Its author found that a note from a date that was ahead lost pages, and tried two guards. One capped the note at the time that the node had run through, but a real node counts a leap of up to 15 minutes as run through.
The other replaced the note when the date was set back, which needs the catalog and a leader.

## How it was attacked

A second reader lost a page in four ways, which are [W100](w100-a-note-of-pages-outlasts-a-wrong-date.md) and [W101](w101-a-note-of-pages-vouches-for-an-owed-page.md). W100 cannot be closed while a note is only a time.
This bug repeats true pages, after a command of an operator who can silence them. A page that never comes is worse, so the notes were taken out.

They killed a real node after a breach and reset its partition, with the notes and after they were taken out. Only the second repeated the old page. Both went on with an alert that still fired, and paged for a breach from while they were down.

By the code, the notes also had every node write its whole catalog, with all rules, every five minutes, and the catalog's leader send it to the bucket. That was not measured.

## Why neither a page nor silence is right

To begin at the reset would lose the pages of the time for which the partition was down. The last points of `ALERTS` show that a window was evaluated, but not that its page was delivered.

No fix can be whole. Take a partition that is lost just after Alertmanager has taken a page, and one that is lost just before it sends it. Whatever was noted before the sending is in both histories, and neither lived to note anything after it.
The first must not send the page again, and the second must. Alertmanager cannot be asked, since it soon forgets a resolved alert.

For the older pages, a note could hold a digest of those that were delivered. A group would then keep quiet only if its second evaluation found exactly the same ones. That was not built.

## The tests

`TestAPartitionThatIsResetRepeatsNoOldPage`, in `internal/ruler`, repeated the page in all three of its cases, and now finds it listed.

`internal/ruler/reset_test.go` has what any fix must keep. It holds a page up in four ways, has the cases of W100 and W101, and compares random histories with and without resets.
