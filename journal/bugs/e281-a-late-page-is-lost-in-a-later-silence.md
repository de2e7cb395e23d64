# E281: a late breach never pages if only its beginning is known when it arrives in a later silence

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** an ordinary fault, such as a cut site, and a silence that begins after the breach does. The tenant's own pager
- **Promise:** "An alert that would have paged on time still does. If it is muted when it arrives, the notification comes when that mute is over, even if the alert has ended" (docs/pager.md, Late alerts; P11, G11)
- **Shown:** 3 of 3 runs, and three times by chance in runs under faults. The control, whose backlog comes at once: 0 of 1

A site is cut off at 30 s. A host breaches from 36 to 76 s, four times the `group_wait`. A planned silence covers 85 to 135 s.

At 100 s the samples up to 42 s arrive, and at 120 s the rest. The history has `sent`, `muted` and the resolution. No notification ever comes, and no notice.

The chance cases had no flapping link. In one, only another site was cut off, so an aggregate ran behind.

## The cause

Fairly sure, from reading. `review.judge` (`internal/notify/pager/plan/late.go`) cuts the spell off where its rule's knowledge ends. That part is shorter than `group_wait`, so no flush falls in it and nothing is owed.

The alert is not `awaited` either, since that needs a mute at the end of the known part. So `LeftOut.From` moves to the present. When the rest of the spell comes, it lies before `From`, and is never judged. A longer `group_wait` widens this.

## The fix

`LeftOut.From` never moves beyond what is known of an open spell, and the record says that the rest has yet to be judged.

## The test

`TestAnAlertNotifiesWhomAlertmanagerWouldWithPunctualData`, which is [the oracle of mutes](../the-oracle-of-mutes.md). The run above now passes.
