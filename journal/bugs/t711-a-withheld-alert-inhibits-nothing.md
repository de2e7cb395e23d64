# T711: an alert pages while the one that would inhibit it is withheld

Area: Rules and the pager

**This bug is open.** It was taken for a limit without a fix, but [there is a way](#a-way-to-fix-it). The outside test that found [T312](t312-inhibition-loses-late-pages.md) saw it once.

## Known issue

A true warning whose data is whole can page while the samples of a critical alert that would have inhibited it are still awaited.

## The cause

The pager knows nothing of an alert that has yet to fire. To be sure, it would have to hold each target of an inhibition rule while any rule that might give a source is awaited. A dead site and a late one look the same for two hours, so one dead site would hold the warnings of all others for that long. We chose the page that is true and needless.

A narrower wait needs to know, from the labels in `equal`, whether an awaited series could give a source for one alert. That is not built.

## Two histories

A site is cut off from second 60. A warning whose own data is whole fires at 200. A critical alert on that site's data would inhibit it.

1. The site's late points show a critical breach from 100 on. The warning must not page.
2. They show none, or never come. The warning must page at 200, since an alert waits only for its own data.

At 200 Tidemark has the same points in both. A narrower wait would only make the second history rarer.

## The test

`TestAnAlertDoesNotPageWhileWhatInhibitsItIsLate` in `internal/ruler` is marked as expected to fail.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed while the source's points are missing. It does not cover all of "just after" a cut: once the points are stored and only the source's rule is behind, those points tell the histories apart.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands** while the source's points are missing. Only waiting tells the histories apart, and the second may never end, so the true warning would be hours late because of data that it does not read.

The time just after a cut has a fix, and is now [U1502](u1502-an-inhibitor-whose-rule-is-behind.md).

## A way to fix it

An outside review of f5a61808 overturned that verdict. What follows is not built.

The warning could be held for `confirm_seconds` if an awaited series could give a source with its `equal` labels. That would end the bug for short cuts, and make true warnings up to 105 s late in a cut. We do not plan it. The page is true, so the bug no longer counts as a false page.
