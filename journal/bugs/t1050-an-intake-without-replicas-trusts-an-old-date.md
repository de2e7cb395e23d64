# T1050: an intake without replicas trusts a date that is behind the logs

Area: Clocks

Harm: Wrong answers

**This bug is open.**

## Known issue

If a whole cluster restarts with its clocks behind, an intake without replicas does not doubt that date. So it would date lines by it, and leave unmarked the queries that name no time.

## How it showed

Seed 191 of `TestNoClocksOutvoteTheSenders`, in simulated time. `TestAnIntakeWithoutReplicasDoubtsADateThatIsBehindTheLogs` is the marked test. It has not been run on real processes.

## The cause

By reading: `agreement.decide` compares the time only with the node's own replicas. A node that is in doubt answers `heartbeat.time` with an error, which `borrowTime` takes for no answer. The answer should carry the doubt, in a way that two intakes cannot keep up between them.
