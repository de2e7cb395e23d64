# W91: a partition that is reset repeats old pages

**Part of this bug is open.** The pages of the partition's last minutes are still repeated.

## How it showed

[W25's page](bug-w25-an-edit-without-a-kept-revision.md) admitted it as a cost, and a test in the simulated world showed it. A breach paged and resolved. A quarter of an hour later the group's partition started again empty, as after `recover --reset`, and the breach paged and resolved again, with its old times.

## The cause

A group without a state begins at the time of its revision, so that it loses no window while its partition has no leader. A partition that is reset has no state of any group, and nothing outside it knew which pages had been sent.

## The fix

From cluster version 8 the catalog knows. Every five minutes a partition's leader notes there a time before which all pages that ended have been taken as resolved by every destination.
That is two minutes ago, but earlier for a group that is behind or whose Alertmanager is down. The note names the version of the catalog, so it says nothing of a group that is made later. It is replaced at once when the date is set back, and one that lies in the future is ignored.

A group without a state still evaluates all its windows, but those before the noted time open no page. The alerts that fire at that time then get theirs, with their true start, so that they are repeated and resolved as before.

Two other ways were weighed, and not built. To begin at the noted time would lose the page of an alert that was pending then, and would not record the lost series again.
The last points of `ALERTS` show that a window was evaluated, but not that its page was delivered.

## What is left

A page that ended after the noted time is repeated. That is up to seven minutes before the loss, or longer if the catalog or one of the destinations was down, if the catalog is revived from an older copy, or if over 256 of the partition's groups were behind.
Before cluster version 8 there are no notes, and all pages are repeated.

More frequent notes would shorten that time, but no fix can end it. Take a partition that is lost just after Alertmanager has taken a page, and one that is lost just before it sends it. Whatever was noted before the sending is in both histories, and neither lived to note anything after it.
The first must not send the page again, and the second must. Alertmanager cannot be asked, since it soon forgets a resolved alert. We prefer the repeated page to the lost one.

## The tests

`TestAPartitionThatIsResetRepeatsNoOldPage`, in `internal/ruler`, was the marked one, and all three of its cases fail without the fix. `internal/ruler/paged_test.go` has the other side.
`TestAPartitionThatIsResetSendsThePagesThatItOwed` holds a page up in four ways, and `TestAPartitionThatIsResetTakesUpTheAlertsThatWereUnderWay` has alerts that were pending or firing, an early pass, a second reset and deletions.
`TestAResetAmidFaultsLosesNoPage` compares random histories with and without resets, and passed for 40 seeds.
`TestAPartitionThatIsResetRepeatsNoPageOfItsLastMinutes` is marked as expected to fail.

A real node was also killed eight minutes after a breach, and its partition reset, once with the fix and once without. Only the one without repeated the page.
Both went on with an alert that still fired, with its true start, and paged for a breach from while they were down.

## What it cost

A new change of the catalog, and a new field in the rule state. Each node that leads a partition with rules changes the catalog every five minutes, so every node, and the bucket, then saves a catalog that would otherwise have been still.
All nodes do so at the same moments, so that one save serves for many notes. That was not measured in a large cluster.

A rule that is deleted while its group goes through the old windows has its alerts resolved only once the group has reached the noted time.

## What failed first

A note from a date that was ahead stayed until the next was due. If the date was set right and the partition lost in between, the breaches of the minutes that came again never paged. `TestANoteOfPagesIsTakenBackWhenTheDateIsSetBack` shows that.
To cap the note at the time that the node has run through passed in simulation, but a real node counts a leap of up to 15 minutes as run through. The note that takes the other back needs the catalog, and is tried again only in the next round.
