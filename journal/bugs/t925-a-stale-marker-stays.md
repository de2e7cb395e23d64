# T925: a stale marker does not give way to a later value

Area: Queries, the UI and the commands

Harm: Lost data

**This bug is open.** An outside test of clients and connectors found it.

## Known issue

A value gets 400 if its series already has a stale marker for that millisecond. In the other order both get 2xx, and the value is read.

## The cause

Of two points for one time the first stays, in the head, in files and in every merge of blocks. Reading back forgives a marker that comes second, but cannot make one that came first give way.

## What has been tried

No fix has been built. Every merge would have to prefer a value to a marker. That changes what replicas make of one log, and would bring back values that got 400, so it needs a format that says which markers give way.

## The test

`TestAStaleMarkerGivesWayToAValueThatComesAfterIt` in `intake` is marked as expected to fail.
