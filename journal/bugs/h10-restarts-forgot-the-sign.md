# H10: restarts forgot the load balancer's sign

Area: Late data

## How it showed

The nodes were restarted one by one during an outage of the load balancer, without `--external-url`. The wait ended a horizon after the last.

## The cause

The observers keep what they have seen only in memory.

## The fix

An observer says in its heartbeats that nothing has come since it started. That begins no outage, but keeps one going that is in the log. So the log is the memory, and it also serves when all nodes restart at once.

## The tests

`TestRestartsDoNotEndAnOutageOfTheBalancer` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

A field of the heartbeat, at cluster version 3. A leader leaves it out of the log unless there is an outage.

## What failed first

Nothing.

## How it was attacked

The scenario `unreachable` shows that such a heartbeat holds nothing by itself.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
