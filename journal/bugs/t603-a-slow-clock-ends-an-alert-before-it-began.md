# T603: while a node's clock is slow, its pager resolves alerts with an `endsAt` before their `startsAt`

Area: Clocks

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on real processes; the control passed 2 of 2. The checker met it 11 times in one run on three nodes, with steps of 40 s and of an hour. It needs gcc.

An alert fires. The clock of the pager's node goes back an hour, which the node rightly does not believe. The alert resolves. The webhook gets `startsAt` 08:48:32 and `endsAt` 07:49:07.

## The cause

`Message.content` in internal/pager/receiver/receiver.go sends `min(a.EndsAt, time.Now())`, because Alertmanager's integrations tell a resolved alert by the machine's clock.

## The fix

The rule: what a receiver is told does not depend on the machine's clock. Alertmanager's code takes an alert's status from `endsAt` and `time.Now`, and offers no other clock. So it is given a stand-in for an end that the machine has yet to reach. The true end is put back in the templates' data, and in the JSON that a webhook or incident.io is sent (`receiver/ends.go`).
The stand-in is chosen at each attempt, so a step between planning and sending cannot turn a resolution into a page either.

Letting the resolution wait for the machine's clock would have kept an incident open for the whole step.

`TestAResolutionHasItsTrueEndWhateverTheMachinesClockShows` checks the payload and a template. Such a request's body is copied twice more.
