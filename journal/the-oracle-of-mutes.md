# An oracle for mutes

Date: 2027-01-10. Status: current.

An outside record of 40,167 notifications had 29 for alerts that were silenced throughout, and lacked 10 of 4,698 breaches. The tests listed their histories, and the one that generated them compared the pager with itself, without offsets, and with holds that ended all at once.

**The rule: an alert notifies those whom it would have notified with punctual data.**

## The oracle

`internal/notify/mutes_oracle_test.go` generates spells, silences, a time interval, an inhibition, groupings, offsets, and holds from 2 s to 400 s that let the data through in parts. Real dispatchers, the pager's state and its planner play them. A real Alertmanager gets the same alerts at the times of their data. Both must page the same receivers for the same alerts.

Edges there lie on whole minutes, or the beat of the flushes would decide. A second test moves them anywhere. It demands a page for an alert that was unmuted for a `group_wait`, a `group_interval` and 10 s, and none for one that was never unmuted.

## What each change gained

The seeds were the same each time, but their number grew.

| After | Histories that failed | Lost pages | Muted pages |
|---|---|---|---|
| Nothing | 45 of 100 | 9 | 145 |
| Going back by the whole lag, and never judging beyond what is known (E283, E281) | 69 of 200 | 3 | 208 |
| Inhibition by the time of the data, and judging an ended alert as of its end (E284) | 15 of 300 | 0 | 31 |
| Asking an alert's rule if any earlier moment was muted | 8 of 600 | 0 | 15 |
| Taking an open spell as known only up to 5 s ago, and judging one that is queued | 0 of 600 | 0 | 0 |

The second test then passed 600 of 600. So the three known bugs were not the whole kind. The oracle found these as well:

- A source in a group without an offset stopped inhibiting a target in a group with one, for the length of the offset.
- An alert's rule was asked whether it still fired only if a flush had left the alert out. But a flush that is put off leaves no record.
- The five seconds of grace moved the record past the end of a mute, so the alert no longer counted as awaited.
- An open spell that was queued behind a late one kept that one from counting as over.

## A wrong guess

Judging every ended alert as of its end broke an older test, in which a late alert is unmuted only between two flushes. Alertmanager would not page for it with that beat, but would with another, so the page stays. Exempting all alerts that were 5 s overdue then failed the oracle. Only one that was over when it came is exempt.

## What it does not cover

The inhibitor's group is never the later one: that is [T711](bugs/t711-a-withheld-alert-inhibits-nothing.md). It plays no outside Alertmanager, and no real rules.

## The cost

A warning that outlasts its inhibitor pages up to 5 s later. A first page asks its rule's partition once if the alert was muted earlier.
