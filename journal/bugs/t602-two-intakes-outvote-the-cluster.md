# T602: with roles, two intakes that start with a wrong clock outvote all the storage nodes

Area: Clocks

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on real processes, and once in an earlier form; the control, with one wrong intake, passed 2 of 2. It needs gcc, and takes five minutes.

Three nodes have `--roles storage,query`, and two have `intake`. The intakes are restarted in turn, an hour ahead. The first is rightly not ready. Once the second is back, both are ready, and the three storage nodes take their time.

Three clocks of five, the logs and every sender say otherwise. Yet at a node whose clock is right, `up` is empty and `"complete": true`, for as long as the runs lasted. The rule did not page in these runs. T601 shows that it can in this state.

With the intakes an hour *behind* (one run), they stayed ready while they refused writes.

## The cause

Only heartbeats are voices, and only intakes send them. `allVoices` in internal/heartbeat/proposer.go adds just the node's own. So each storage node counts two against one, however many storage nodes there are. `agreement.decide` lets that majority overrule the running agreement. docs/capacity.md advises few intakes for large clusters.

## The fix

The rule that was broken: [each member's clock has a vote](../who-votes-on-the-date.md). When most of the voices that a node hears leave the running time, it asks the members without an intake what their clocks show, and counts those that carry that time on. For the round that this takes, they are taken to show what its own machine does.
So the two intakes are outvoted as one would be, whether they are ahead or behind, and are not ready. If the wrong clocks are a true majority, their time is taken, as in [A33](a33-a-cluster-that-starts-with-its-clocks.md).

## The tests

`TestTwoIntakesDoNotOutvoteThreeStorageNodes`, and `TestNoClocksOutvoteTheSenders` with random roles. The tester's script passes.

## What it cost

While most intakes are wrong, each node that hears them makes a call every 5 s to each node without an intake. If it is the storage nodes that are wrong, the intakes are out of service until senders have agreed with most of them, or the clocks are set right.
