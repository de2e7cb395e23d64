# T1050: an intake without replicas trusts a date that is behind the logs

Area: Clocks

## How it showed

Seed 191 of `TestNoClocksOutvoteTheSenders`, in simulated time. `TestAnIntakeWithoutReplicasDoubtsADateThatIsBehindTheLogs` failed before the fix. It has not been run on real processes.

## The cause

`agreement.decide` compares the time only with the node's own replicas. A node that was in doubt answered `heartbeat.time` with an error, which `borrowTime` took for no answer.

## The fix

A node without replicas asks for the doubt too, and shares it while its own time is far behind the lender's logs. Only a node with replicas passes it on or ends it, so two intakes cannot keep it up between them. It costs two optional fields.

An intake learns of the doubt with its first answer from such a node, which takes a round or a few.
