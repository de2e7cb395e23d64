# G364: a keep rule dropped a new host's samples that another Agent reported

Area: Tenants, strangers and overload

## How it showed

An outside test of 3c874088 found it. The tenant kept `env=prod`. One Agent reported a series of a new host, which announced `env:prod` five seconds later. The flush got 202, and the sample was gone.

## The cause

[G347's fix](g347-a-flush-with-other-hosts-waits-for-each-in-turn.md) guessed that the hosts which an Agent reports on announce nothing, and dropped their series at once.

## The fix

Such a host's series are kept for the two minutes in which it may yet announce. The flush still does not wait for it. So a rule that keeps by a tag lets in the first two minutes of a host that has no Agent, at each node.

## The test

`TestAFlushDoesNotWaitForTheHostsThatItsAgentReportsOn`, in `test/cluster`.
