# A look blames late samples only for what nothing else explains

Date: 2027-01-10. Status: current.

**Problem.** [A look](late-samples.md#look-again) evaluates past windows again, and takes any difference for the work of late samples. Its first version kept other causes out by facts of the whole tenant: the latest deletion, the latest edit, and whether any write was very late.
One hour of outside tests found eight faults in that, of both kinds. Where such a fact was too wide, pages were lost and whole records were marked (G300 to G302, G304). Where it missed a cause, the look paged falsely (G306 to G308). And it did not count its own output as late (G303).

## The design

A window can give something else now for five reasons. Each is judged for one rule, and where that can be done for one alert.

| The reason | How it is told from late samples |
|---|---|
| Rules that come later have written the window | Their selectors are read 1 ms earlier, so the look sees what the lane did |
| Samples have been deleted | The catalog keeps a trace of the last eight deletions: their times, and 16 bits of a hash of each label that they named with `=`. Older ones are merged |
| Records are short | The recorders are evaluated again, as in a window |
| `ALERTS` found no room | The rule's state has the span, and spells in it are reported |
| The rule has been edited | The old revision has a last look before it gives way |

Records are compared wherever the rule is at hand, and one that is equal is never marked. A difference that may have another reason is marked only if a write was later than recorders wait.

## What was not built

- **Late writes that name their metrics** would end the rest of [G304](bugs/g304-one-old-sample-marks-right-records.md), and spare most looks. But a log entry has its known series by number, so each late write would look up their labels on every replica, just when a backlog arrives.
- **Judging a deletion by direction,** so that it stops only the alerts that fire for lack of samples, needs no trace. But deleting a host's low samples can start `load > 5` with a `for`, and it would lose the late pages of every average.
- **The deletions' selectors** would be exact, also for regular expressions. The catalog keeps them only until every replica has them, since they may be what somebody wanted gone.

## What it costs

A trace takes some 100 bytes, and a rule's span 16. A look at a rule that reads `ALERTS` takes one query, and one call for each group that it reads. An edit takes a look's queries for its changed rules, only while late writes are pending, and five seconds at most. None of this was timed.
