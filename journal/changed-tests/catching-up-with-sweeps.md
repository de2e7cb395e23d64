# Catching up while connections come and go

The first `TestCatchUpPassesNoRequestWhileConnectionsComeAndGo` sent pipelined pairs, and demanded that a heartbeat wait for the second. It failed [with sweeps and without](../sweeps.md#what-went-wrong). Its replacement sends one request at a time, and asks the kernel which have arrived.

**Second reading: accepted.** The first version is in 0716df90, and has as many agents and rounds. `conntrack` counted a connection as caught up once its request was seen before there were sweeps, so the first test demanded what was never promised.
The replacement is as strict about what is: it notes the arrivals before each `CatchUp`, counts a request only just before it is marked as seen, and allows no slack.

It misses a request that the kernel has yet to count when the sender looks, and does not assert that any was counted. `TestCatchUpWaitsForARequestThatNoSweepHasFound` has that case without a race.
A sender that pipelines its writes is still not awaited for the second.
