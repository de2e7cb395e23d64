# Attacking the safety fixes afresh

Someone who had written none of the fixes for [queries](sandbox.md), [connections](connections.md) and [rules](rule-limits.md) attacked them, and took up what their authors had left open.

## Alerts on series that were left out

Beyond 110% of `max_series`, a recording rule's new series are left out even if an alert reads them. In the scenario `short-inputs`, `load unless each` then paged for a healthy host,
and `worst > 5` resolved while the breach went on.

- **Storing them anyway** leaves no bound on a runaway rule.
- **Making the reader's group wait** would stop its unrelated alerts too, and would not help: the series stay missing from those windows.
- **Holding the reader while the writer shows an error** is wrong in both directions, because the two groups are at different windows and a range reaches back.
- **Chosen:** the writer's replicated state keeps the span of its short windows, which readers already fetch with its progress. An alerting rule that can see the span keeps its alerts and shows an error.
  A recording rule goes on, since stopping would end its series and page for that, but passes the span on.

The price is that one missing series holds an alert on all the others. A hold ends an hour after the last series was left out, or a range of a month and rules that read each other would stay held.
