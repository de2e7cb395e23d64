# Reports of pages that were cut short

A dispatcher now [lists the late pages](../bugs/u1503-early-spells-of-a-flapping-alert.md) that an outside Alertmanager may have missed, in a `TidemarkEarlierBreach` with the label `tidemark_resent`. The stand-ins for Alertmanager hide their status, so they get such reports after a long hold.

| Test | The change |
|---|---|
| The pager of `test/sim/alerts`, and the receiver of `tidemark-lab verify` | They pass over a report with that name and label, which they would have called a false page. Each page that it lists is still sent, and judged as before. Any other report is still a false page |
| The recorder of `internal/notify` | It keeps reports apart from the alert whose times the tests look at |
| The scenario `flapping` | It has the report of the spell that is passed over, and its resolution. Its other lines are unchanged |
| The marked tests of T710 and U1501 | Three of their four histories pass, and have joined `TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate`. U1501 keeps the fourth. T710 has a new one, with a mute on only one route |
