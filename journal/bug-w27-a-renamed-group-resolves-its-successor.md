# W27: the last page of a renamed group resolves the same alert of its successor

**This bug is open.**

## How it shows

A host begins to breach in a hold, and its alert's group is then renamed. After the hold the old group pages for its windows, and the new one for its own. The old group's page ends at the rename, and its resolution is sent when it has been shown for long enough.
Both have the same labels, so that ends the new group's alert at the destination. The next repeat, within 80 s, fires it again. So there is a false resolution and perhaps a second page, though no page is missed.

It can also happen without a hold, if the old group's page is younger than the time for which it must be shown.

## The cause

A destination knows an alert by its labels, and the ruler by its group too. A partition orders the spells of one alert only as they were opened, and knows nothing of another partition's.
A resolution that was put off could always do this. But since [W19's fix](bug-w19-an-edit-reaches-back-into-a-hold.md) a deleted group also opens pages, at the same time as its successor.

## The test

`TestARenamedGroupsLatePageDoesNotResolveItsSuccessors`, in `internal/ruler`.

## What was tried

No fix has been built. Leaving out a resolution while another page with those labels fires would mend only groups that share a partition. Not paging for the old group would bring back W19.
The plan is for a deleted rule's resolution to ask the groups that have a rule of the same name and labels, and to be dropped if one of those has the alert firing.
