# A moved rule group says so

Date: 2027-01-10. Status: current.

## The problem

Inside Prometheus no series has the server's external labels. Here they all do. So a moved `sum by (job) (up)` went on under other labels and doubled sums ([T144](bugs/t144-recorded-series-doubled-by-the-move.md)), and `a / sum by (job) (b)` never matched ([T1450](bugs/t1450-a-moved-rule-misses-a-later-metric.md)). Two fixes guessed which rules had come from a Prometheus, caused seven new bugs between them, and were undone. Warnings took their place, and could not see a metric that was not stored yet.

## The decision

A group may declare `external_labels`. It then reads only the series with those labels, means what it would inside that server, and its records and alerts have them. In a tenant with external labels, `rules apply` refuses a new namespace until it says which it means. It also refuses a file that would take the labels off without saying so, which is how one of the undone fixes went wrong.

**The invariant:** every series of every subexpression has the declared labels. A label that is the same everywhere changes no grouping and no matching, so this is the same as hiding it.

| Way to hide the labels | Verdict |
|---|---|
| The scan takes them off | Not built. It needs a field between nodes, and a change in the pipeline, the raw path, the lagging series and the caches. A replay over HTTP and the links in alerts would need it too |
| Wrap each selector in `label_replace` | Not built. A range selector cannot be wrapped, and the analysis of early passes would lose the labels |
| Add the labels to each `by` | Weighed for T144, and wrong alone: `sum(x) or vector(0)` gives two series |
| That, and also to each selector, `on` and function that makes a series from nothing | **Chosen.** It is one rewrite when the group is parsed, so early passes, replays, retention and links need no change, and no query costs more |

A rule that asks for a value of an external label, or sets one, is refused. In Prometheus it would be about series that have their own label of that name, and nothing stored says which server sent those. For the same reason a declared group does not see such series. `rules apply` warns if a metric has no other.

Applying a file that says nothing through mimirtool or the API is not refused, since those clients cannot answer the question.

## The oracles

`TestAGroupWithExternalLabelsGivesWhatItsPrometheusSends` draws 3,000 expressions, and compares Prometheus's engine on one server's series with the rewritten rule on two servers' series. `TestMovedRulesGiveTheSeriesAndAlertsOfTheirPrometheus` runs one file in a real Prometheus and in Tidemark, and compares series, alerts and annotations.

The second found one difference, which we keep. If a label's template expands to nothing, Prometheus's `ALERTS` series has the template's own text as the value. Ours has the alert's labels.

## What it replaced

The tracer that followed a label through the rules, and three warnings that rested on it.

## A second look

Somebody who had not written this ran 27 recording rules and five alerts beside a real Prometheus. The tenant also had that server's twin and a server of another cluster, and one external label had a dot in its name and `$` and quotes in its value. `diff`, `replay` and a restore kept the labels, and a cluster that was not finalized refused them. Three rules differed:

- A sum over a metric of which one series has its own `cluster` was 5 for 9, as the manual says.
- A rule that reads the `ALERTS` of an alert which sets `cluster` did not see it, for the same reason.
- `up{replica=""}`, which names the pair's label, was empty.

A value with a comma cannot be given by the flag, and needs the file's field.
