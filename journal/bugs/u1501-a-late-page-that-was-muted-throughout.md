# U1501: a late page that is over is sent, though it was muted throughout

Area: Rules and the pager

**This bug is open** for the resolution. The page is [no longer sent](../late-pages-that-were-muted.md), within the limits that T710 names. It is the part of [T710](t710-an-outside-alertmanager-mutes-by-the-present.md) that has a fix.

## Known issue

An outside Alertmanager does not pass on a resolution that arrives late into a silence. A tenant's own pager does.

## The fixes as they were planned

Before it sends a page that is over, the dispatcher knows its start and its end. Where Alertmanager shows its configuration and its expired silences, those say whether every route was muted throughout. Such a page can be listed in a report, and not sent. If the silences cannot be read, it is sent as today.

The late resolution can be put off until the silence has ended. Alertmanager then passes it on, if its group has heard of the alert.

Both are by reasoning.

## What a reading of the dispatcher adds

Only the first has been built. A page that is over would have to wait for a survey before it is first sent, and the alert's next page waits behind it. So the wait must end at once if such a page is queued.
`Standing.Turn` of 0 is not enough to drop a page, since that is also so for one that was shorter than `group_wait`. Alertmanager shows only its present configuration, so an edit since the alert's time would lose a true page. That is why the page must be listed.
A resolution that is put off leaves the alert firing when the silence ends, so it pages again if `repeat_interval` has passed. It may be put off only for a shorter silence.

## The test

`TestAnOutsideAlertmanagerPagesForALateAlertUnlessThatWasSilencedThroughout` and `TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate` show the page. `TestAnOutsideAlertmanagerPassesOnAResolutionThatComesLateIntoASilence` in `internal/ruler` is marked as expected to fail.
