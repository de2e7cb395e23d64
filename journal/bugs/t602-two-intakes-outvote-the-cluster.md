# T602: with roles, two intakes that start with a wrong clock outvote all the storage nodes

Area: Clocks

Harm: Wrong answers

**This bug is open.**

## Known issue

With roles, two intakes that start with a wrong clock outvote all the storage nodes. It takes a rare combination: `--roles`, and most intakes restart with the same wrong clock. No test shows it yet.

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on real processes, and once in an earlier form; the control, with one wrong intake, passed 2 of 2. It needs gcc, and takes five minutes.

Three nodes have `--roles storage,query`, and two have `intake`. The intakes are restarted in turn, an hour ahead. The first is rightly not ready. Once the second is back, both are ready, and the three storage nodes take their time.

Three clocks of five, the logs and every sender say otherwise. Yet at a node whose clock is right, `up` is empty and `"complete": true`, for as long as the runs lasted. The rule did not page in these runs. T601 shows that it can in this state.

With the intakes an hour *behind* (one run), they stayed ready while they refused writes.

## The cause, as the tester gave it

Only heartbeats are voices, and only intakes send them. `allVoices` in internal/heartbeat/proposer.go adds just the node's own. So each storage node counts two against one, however many storage nodes there are. `agreement.decide` lets that majority overrule the running agreement. docs/capacity.md advises few intakes for large clusters.

## The same mistake elsewhere, and a fix that would end its whole kind

See T601. No vote should move the cluster's time by a leap that its senders contradict.

## What has been tried

No fix has been tried yet.
