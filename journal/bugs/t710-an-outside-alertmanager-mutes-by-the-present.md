# T710: an outside Alertmanager pages for a late alert that was muted in its own time

Area: Rules and the pager

Harm: False pages

Cause: Delivery of pages

**This bug is open,** for what [keeping such pages back](../late-pages-that-were-muted.md) leaves. It is what is left of [T313](t313-a-later-silence-swallows-a-late-page.md), and the comparison of histories with and without cuts showed it.

## Known issue

A late alert can page at an outside Alertmanager after a mute in which it would have ended on time. That takes a mute on only some of its routes, an alert that inhibits another, or an Alertmanager that hides its status or its silences. A tenant's own pager does not have this fault.

## The cause

Alertmanager's API has no way to say "judge this as of then". Tidemark can only choose when to send a page and its resolution.

A page that is over before it is sent could be left out, by the silences that the dispatcher now reads. That is not built: every late page would have to wait for those, and a mistake in reading them would lose it. An alert whose end is awaited could be kept quiet only by resolving it without knowing, or by writing a silence into somebody else's Alertmanager.

## Two histories

These are for an alert whose end is awaited. It fires within a silence that ends at second 200, and its site is cut off from 60 to 300.

1. The breach ended at 100. Nobody may be paged, so the alert must be resolved before 200.
2. The breach goes on, and the site never returns. The page is due at 200, so the alert must be left firing.

At 200 Tidemark has the same points in both, and Alertmanager knows only firing and resolved. Resolving it in doubt would also tell every route that has heard of it that it is over.

They do not cover a page that is over before it is sent. That part could be fixed, as said above. Nor do they cover a resolution that arrives late into a silence.

## The test

`TestAnOutsideAlertmanagerDoesNotPageARouteThatWasMutedForALateAlert` in `internal/ruler` is marked as expected to fail.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for an alert whose end is still awaited when the mute ends. It covers neither a page that is over before it is sent (as the page says) nor the resolution that arrives late into a silence, which the page should also name as uncovered.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands** for an alert whose end is awaited. To mute it Tidemark would have to write a silence into another team's Alertmanager, and that would hold the due page of the second history.

The page that is over before it is sent, and the late resolution, have fixes. They are now [U1501](u1501-a-late-page-that-was-muted-throughout.md), and the marked test here keeps only the awaited cases.

## What has been fixed since

The verdict took the page of the second history as due at 200. But a page may be delayed, and the tenant's own pager waits there too. An alert that was muted on all its routes, and that nobody has heard of, is now [withdrawn before the mute ends](../late-pages-that-were-muted.md), and sent again if it proves to have gone on.
The two histories that were marked are now played by `TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate`.
