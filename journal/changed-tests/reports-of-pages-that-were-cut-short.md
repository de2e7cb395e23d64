# Reports of pages that were cut short

A dispatcher now [lists the late pages](../bugs/u1503-early-spells-of-a-flapping-alert.md) that an outside Alertmanager may have missed, in a `TidemarkEarlierBreach` with the label `tidemark_resent`. The stand-ins for Alertmanager hide their status, so they get such reports after a long hold.

| Test | The change |
|---|---|
| The pager of `test/sim/alerts`, and the receiver of `tidemark-lab verify` | They pass over a report with that name and label, which they would have called a false page. Each page that it lists is still sent, and judged as before. Any other report is still a false page |
| The recorder of `internal/notify` | It keeps reports apart from the alert whose times the tests look at |
| `TestALatePageOutlastsALongGroupIntervalThatIsHidden`, which is marked as W23 | It plays what is left of that bug. Its old history is reported now |
