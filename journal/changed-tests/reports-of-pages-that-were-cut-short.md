# Reports of pages that were cut short

A dispatcher now [lists the late pages](../bugs/u1503-early-spells-of-a-flapping-alert.md) that an outside Alertmanager may have missed, in a `TidemarkEarlierBreach` with the label `tidemark_resent`. The stand-ins for Alertmanager hide their status, so they get such reports after a long hold.

| Test | The change |
|---|---|
| The pager of `test/sim/alerts`, and the receiver of `tidemark-lab verify` | They pass over a report with that name and label, which they would have called a false page. Each page that it lists is still sent, and judged as before. Any other report is still a false page |
| The recorder of `internal/notify` | It keeps reports apart from the alert whose times the tests look at |
| The scenario `flapping` | It has the report of the spell that is passed over, and its resolution. Its other lines are unchanged |
| The marked tests of T710 and U1501 | Three of their four histories pass, and have joined `TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate`. U1501 keeps the fourth. T710 has a new one, with a mute on only one route |

## The second reader's verdict

By reading, as strict about the alerts' own pages, and **not as strict about reports**.

The exception hides no lost page, since a report never counts as a page. Each true spell must still come under its own name. A false page under its own name still fails too.

It can hide a false report, and that pages somebody as well. Both receivers drop it unread, and so no longer check:

- That each spell that it lists is true, and was also sent. The code's comments only assume it.
- That it comes only after a late page, and only once.
- That it is ever resolved.
- In `tidemark-lab verify`, that it goes to the right tenant. It is dropped before its header is compared with its label.

Only `flapping` and the two tests of `cut_short_test.go` look at such a report, and none has a failover or a restart. To be as strict, the receivers would have to judge each line of `spells` as they judge a page.

The recorder asks the same of the alert itself. It sets apart any report, with the label or without, so its older tests would not notice a needless one. `flapping` is exact, and as strict. The tests of T710 and U1501 are stricter: all four histories are unchanged, and three must now pass.
