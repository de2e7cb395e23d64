# W41: a renamed group's silenced page hid its successor's, in a tenant's own pager

Area: Rules and the pager

## How it showed

An alert fired from minute 1 to minute 14, and its group was renamed at minute 8, all within a hold. A silence covered the first 9 minutes. On time it would have paged, but nobody was told if the old group's page reached the pager last.

## The cause

The pager keeps quiet about a late alert that was muted for all the time that it fired. It knows one alert for both pages, and the last to be posted said when that had ended.

## The fix

From cluster version 4, the pager keeps the earliest start and the latest end of the late pages that share an alert. It judges both the silences and the missed flushes by those.

## The tests

`TestALateAlertOfARenamedGroupPagesUnlessBothSpellsWereMuted` in `ruler/notify` has two dispatchers and a real pager state, and both orders. It fails without either use of the joined end.

## What it cost

A pager's change has [a new field](../../docs/formats/pager.md), and the bug stays until an upgrade is finalized. The upgrade test passes, but was not seen to fail without that condition. Time between two such spells counts as firing, so it can page if the silences covered both spells and not that.

## What failed first

Keeping the end for the silences alone. A flush that came after both resolutions still took the alert for one too short to have met it.

## How it was attacked

A second reader undid the joining of spells, and saw the test fail. They then played 462 histories against a real pager state: two or three spells that followed or contained each other, in every order of arrival, with seven silences and three values of `group_interval`. Somebody was paged exactly when the silence did not cover all the time. They did not try mixed versions.
