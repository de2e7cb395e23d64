# T643: `rules replay --record` stores wrong values for good, from expired inputs and from rules in the wrong order

Area: Storage, backups and imports

Harm: Wrong answers

**This bug is open.**

## Known issue

`rules replay --record` stores wrong values for good, from expired inputs and from rules in the wrong order. It takes plain use.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs, both cases in each; the control passed 1 of 1.

Both follow "SLOs" in docs/teams.md, with `--from 3h`, and exit 0.

1. **Expired input.** `good` has a retention rule of an hour, and `total` has none. Their ratio over 30 minutes was always 1. For 50 minutes ago **0.35** is stored. The command prints an `expired:` warning after it has written. Answers from the recorded series are complete, with no warning.
2. **Order.** Group `a` records `sum({job="x"})`, and group `b` records a series with `job="x"`. The live rule gives 12, and the filled-in points are **2**. It goes by the groups' names, not their order in the file.

The command adds points only where there are none, so another run would mend neither.

## The cause, as the tester gave it

In internal/ruler/replay: `noteWarnings` only notes `expired:`, and `fill` writes anyway. `mayRead` in record.go ignores a selector without a name, which the live ruler takes for a dependency.

## The same mistake elsewhere, and a fix that would end its whole kind

Skip the windows whose reads reach expired time, say so and exit 3. By reading, `retention_days` does the same to the oldest windows. Order the rules by the ruler's own graph.

## What has been tried

No fix has been tried yet.

## The tests

`TestAReplayRecordsNothingFromExpiredInputs` and `TestAReplayFirstRecordsWhatASelectorWithoutANameReads` in `test/cluster` show it.
