# E650: an alert that the old cluster resolves stays resolved, though it fires in the new one

Area: Joining, replacing and recovering

## How it showed

`TestTwoRegionsEndAsOneThatNeverFails` found it, with seed 0. An alert had paged through the tenant's pager. During a cut the old cluster resolved it, while it went on firing in the promoted one. After they had met, on call had last heard that it was resolved, and would have heard of it again only after `repeat_interval`.

The old cluster does that by itself once its senders have left, since a threshold's series then end there.

## The cause

The promoted pager had the copied record that its receiver knows of the alert. A yield brought over only what the old cluster had left firing, and not what it had taken back.

## The fix

At the yield, `pagerstate.Contradicted` finds the alerts that fire here, and that the old pager has ended or forgotten since the copy. They leave the records, so the next flush pages for them. If the old cluster had not told anyone yet, that is a page too many.

While the two are cut apart, on call still hears both. An outside Alertmanager was never affected, since rules repeat their alerts to it.

## The tests

`TestAnAlertThatOnlyTheOldClusterHasResolvedPagesAgain`, and the oracle.
