# F1121: a replay missed an alert that keep_firing_for was holding

Area: Tenants, strangers and overload

## How it showed

A rule had `for: 3m` and `keep_firing_for: 3m`. Its series was present for six minutes, and then in every second minute, so it fired from minute 3 to 83.
`tidemark rules replay` from minute 0 agreed with `promtool test rules` in all 100 minutes. From minute 50 it left the alert out, and disagreed in 33 of 50. The bug was in no release.

## The cause

A replay began `for` and `keep_firing_for` before its range. With both, a series that comes and goes keeps whichever state it had, for any length of time.
The test against the live ruler made all series idle every three seconds, and so never met that.

## The fix

The replay doubles how far it looks back, until each alert has stayed long enough to fire, or away long enough to resolve. After ten doublings it warns instead.
Reading the state from `ALERTS` would be cheaper, but a rule that is being tried has none. At first a series stood for its alert, so an alert that several series made by turns still began too late. The replay now goes by the labels that the ruler gives the alert, as `TestSeriesThatTakeTurnsKeepOneAlertFiring` shows.
`TestWhatFiresDoesNotDependOnWhereAReplayStarts` compares replays from many starts with one of all the data.
