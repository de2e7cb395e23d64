# A new pod's page after a quick restart

The scenario `quick-restart` of `TestFleets` began to fail with its one seed, after changes to the ruler and the pager had shifted the order of the simulation's random numbers. A pod now starts 24 s after the kill, and is hot from its first point. Its two pages take 45 and 55 s, where the class "arrived" allows 25 s.

That target is not given for such a series. [The guarantees](../../docs/guarantees.md#how-late-a-page-may-be) say, as they did in the last release, that after a node fails a new series has the target of missing data. The wait is needed: a pod that began before the kill, and whose first requests are still being retried beside its later ones, leaves the same record.

| Test | Change |
|---|---|
| `TestFleets/quick-restart` | From the kill until a horizon after the restart, a page of a pod that is under a horizon old counts as "doubtful", and must come within 110 s. `crash-loop` and `fault-storm` class it so already. The seed, the workload and every other page's limit are as they were. |

## The second reader's verdict

An outside test of the fixes agreed. The old limit asked for more than the target of 1a1dfa2e, and the new test is looser only for new pods, in a bounded time.
