# U1503: the early spells of an alert that flapped through a long hold are passed over

Area: Rules and the pager

Harm: Lost pages

Cause: Late notifications

**This bug is open.** It is the part of [W23](w23-a-long-group-interval-outside.md) that has a fix.

## Known issue

If an alert flapped during a long hold, only its last 5 to 10 minutes of firing are sent afterwards, and its earlier firings page nobody. No test shows it yet.

## The fix that is left to build

The ruler knows every spell, so there are no two histories. To replay them all would hold up the alert's next punctual page, which is why they are passed over. One report can list them, as `TidemarkEarlierBreach` lists the spells that late points reveal.

The scenario `flapping` in `internal/ruler` asserts what happens today. The alert does page, for its last spells, and `ALERTS` has all of them.

Nothing of this is built. One entry could open such a report and settle the spells that it lists, as `Report` and `Discard` do today, so it needs no new format. But a pager judges mutes by those very spells, so they may be settled only
for a tenant without one. And the dispatcher passes over each spell as the group catches up, so it would have to hold them until the report has gathered them all.
