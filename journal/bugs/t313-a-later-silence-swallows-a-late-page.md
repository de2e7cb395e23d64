# T313: a silence that begins after a late alert has ended swallows its page

Area: Rules and the pager

An outside test of pages found it. It broke P11.

## How it showed

An alert came and went during a cut. A planned silence began after its end and before the cut's. Without the cut it paged, and with it nobody ever heard of it.

## The cause

The pager asked first whether an alert was muted at present. Its real time could take a page away, but never grant one.

The rule that was broken: **a cut may delay a page, but changes neither whether it comes nor to whom.** Time intervals broke it too. So did an alert whose later spell was silenced, a resolution that came late into a silence, and an outside Alertmanager. The reverse was a false page: an alert ended within a silence, and the silence ended before the pager knew.

## The fix

The pager [plays the flushes that there would have been](../muting-by-the-time-of-the-data.md). If one would have told of the alert, a page is owed, and is sent as soon as nothing mutes it. Before an alert pages at the end of a mute, its rule is asked whether it is known to have lasted that long. At an outside Alertmanager the page is left firing until its mute is over. [T710](t710-an-outside-alertmanager-mutes-by-the-present.md) and [T712](t712-a-late-page-that-cannot-be-left-firing.md) are what remains there.

## The cost

The pager's state has new fields, from cluster version 10. An owed page comes only after the mute. An alert whose own data is awaited when its mute ends pages when that has come, or after three hours.

## The tests

`TestAnAlertIsMutedByTheTimeOfItsData`, `TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate` and `TestAnAlertWhoseSilenceEndsInAHoldWaitsOnlyForItsOwnDataAndNotForEver`, in `internal/ruler`.
`TestCutsChangeNeitherWhetherAnAlertPagesNorWhom` compares random histories with and without cuts. Nine of twelve seeds failed before the fix.
