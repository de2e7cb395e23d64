# G364: a keep rule dropped a new host's samples that another Agent reported

Area: Tenants, strangers and overload

An outside test found it, just after the fix of [G347](g347-a-flush-with-other-hosts-waits-for-each-in-turn.md). f5a61808 has it too, as a part of E172.

## How it showed

A tenant kept `env=prod`. An Agent reported a series of a host that announced `env:prod` five seconds later. The flush got 202, and the sample was gone.

## The cause

A flush waited only for its own Agent's host, and the other hosts' series were judged without tags.

## The fix

Those series are kept for the two minutes in which their host may still announce, and the flush does not wait. So a host without an Agent has two minutes of unwanted samples at each node, again after a restart. Keeping them for good would defeat the rule.

## The test

`TestAFlushDoesNotWaitForTheHostsThatItsAgentReportsOn` in `test/cluster`.
