# G347: with a drop rule, a Datadog flush that reports other hosts was refused for each in turn

Area: Tenants, strangers and overload

## How it showed

An outside test of 5805f5d4 found it. A tenant dropped `env=dev`. An Agent's flush also had series of 40 hosts without an Agent, as a vSphere check gives. It still got 503 after four minutes, where f5a61808 took it at once.

## The cause

[E172's fix](e172-a-keep-rule-drops-a-new-hosts-backlog.md) waited for the announcement of every host in a flush, also where nothing would be dropped without it. And a try began only the first such host's two minutes.

## The fix

A flush waits only for a host with a series that would be dropped as it is. If it has `datadog.agent.running`, it waits only for that series' host, and [keeps the others' series](g364-a-keep-rule-drops-a-host-that-another-agent-reports.md). Otherwise all its hosts' waits begin together.

So under a rule that drops by a tag, a new Agent's first flush can be stored although its host turns out to have that tag.

## The test

`TestAFlushDoesNotWaitForTheHostsThatItsAgentReportsOn`, in `test/cluster`. E172's test is the other side.
