# T603: while a node's clock is slow, its pager resolves alerts with an `endsAt` before their `startsAt`

Area: Clocks

**This bug is open.**

## Known issue

While a node's clock is slow, its pager resolves alerts with an `endsAt` before their `startsAt`. It takes an ordinary fault: one node's clock is stepped back, for seconds. No test shows it yet.

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on real processes; the control passed 2 of 2. The checker met it 11 times in one run on three nodes, with steps of 40 s and of an hour. It needs gcc.

An alert fires. The clock of the pager's node goes back an hour, which the node rightly does not believe. The alert resolves. The webhook gets `startsAt` 08:48:32 and `endsAt` 07:49:07.

## The cause, as the tester gave it

`Message.content` in internal/pager/receiver/receiver.go sends `min(a.EndsAt, time.Now())`, because Alertmanager's integrations tell a resolved alert by the machine's clock.

## The same mistake elsewhere, and a fix that would end its whole kind

Give templates and payloads the true `endsAt`, and use the bounded one only for the status. Or let a resolution wait while the machine's clock is before it.

## What has been tried

No fix has been tried yet.
