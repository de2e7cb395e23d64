# W91: a partition that is reset repeats old pages

**This bug is open.**

## How it showed

[W25's page](bug-w25-an-edit-without-a-kept-revision.md) admitted it as a cost, and a test in the simulated world shows it. A breach paged and resolved. A quarter of an hour later the group's partition started again empty, as after `recover --reset`, and the breach paged and resolved again, with its old times.

## The cause

A group without a state begins at the time of its revision, so that it loses no window while its partition has no leader. A partition that is reset has no state of any group.
By the code, a "no data" alert then also goes through the lost points of all that time, as in [L56](bug-l56-rules-page-for-lost-points.md).

Without W25's last fix, this happens to a group that exists, and to one that has been deleted and not finished. That fix adds the deleted group of a catalog that is revived as well.
We kept the fix. Without it such a group loses the pages of all its unfinished windows, and the repetition would remain for every other group of the partition.

## What is left

All of it. To begin at the reset would lose the pages of the time for which the partition was down. The last points of a group's recorded series and `ALERTS` could say how far it had come, unless they were lost too. That was not built.

## The test

`TestAPartitionThatIsResetRepeatsNoOldPage`, in `internal/ruler`, is marked as expected to fail. All three of its cases repeat the page, and two do so without W25's last fix.
