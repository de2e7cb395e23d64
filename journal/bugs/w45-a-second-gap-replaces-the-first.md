# W45: a second gap replaces the first, and a reader with an offset of days pages for that

Area: Rules and the pager

## How it showed

A recording rule was set aside for a while, and again 25 hours later. An alert that read it with an offset of 27 hours paged when it came to the first hole. A range without an offset is safe, since it covers the second hole for longer than the first.

## The cause

A rule's state had room for one gap. Within a day a second extended the first, and after that it replaced it.

## The fix

A recording rule's gap now carries up to seven earlier ones, and every reader looks at each: in its own group, in other groups, in an early pass, and in the catalog once the rule has gone.
None is ever forgotten. When there is no room, the oldest two become one that also spans the time between them. A rewind drops only those that end in the future.

## The tests

`TestAHoleIsRememberedThoughAnotherFollowsADayLater`, in `internal/ruler/rules`, is the first case, and also demands that the time between the holes is judged. The simulated world of `ruler` showed the page itself, but takes over a minute for those 27 hours, so that is not among the tests.
`TestTheOldestHolesAreJoinedAndNoneIsForgotten` has 21 holes, `TestEarlierGapsOutlastASnapshotAndARewind` is the rule state's part, and `TestAGapHasItsOldFormatUntilTheUpgradeIsFinalized` has the older cluster version.

## What it cost

A format, from cluster version 6. Until the upgrade is finalized the bug is as it was. A window that extends a gap logs the earlier ones again, at about 35 bytes each, and each takes its own place among the catalog's dropped gaps.

After more than eight holes, a reader whose offset reaches back between the oldest ones neither fires nor resolves there, and shows an error. With holes a day apart that takes an offset of over a week.

## What failed first

Nothing that was built. Always to extend the gap would have ended the false page too, but every later hole would then blind a reader with an offset of a week for that whole week.

## How it was attacked

A second reader ran the first case in the simulated world, for all its 27 hours, with every node restarted after the second hole. The code from before the fix paged for the first hole. The fix did not, and a true alert with the same offset paged at the same time in both.
They found the rewritten test as strict as the marked one: it has the same holes and the same reader, and demands more. They read how the log's entries are applied, and found no difference from the last release for a gap of the old format.
Joining the oldest gaps held back more alerts than it had to, which is [W66](w66-no-series-is-whole-in-joined-gaps.md).
