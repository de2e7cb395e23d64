# T711: an alert pages while the one that would inhibit it is withheld

Area: Rules and the pager

**This bug is open.** The outside test that found [T312](t312-inhibition-loses-late-pages.md) saw it once.

## Known issue

An alert inhibits others only once its own data has come. So a true warning whose data is whole can page during a cut, or just after one, though a late critical alert would have inhibited it.

## The cause

The pager knows nothing of an alert that has yet to fire. To be sure, it would have to hold each target of an inhibition rule while any rule that might give a source is awaited. A dead site and a late one look the same for two hours, so one dead site would hold the warnings of all others for that long. We chose the page that is true and needless.

A narrower wait needs to know, from the labels in `equal`, whether an awaited series could give a source for one alert. That is not built.

## The test

`TestAnAlertDoesNotPageWhileWhatInhibitsItIsLate` in `internal/ruler` is marked as expected to fail.
