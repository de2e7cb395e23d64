# T1185: a Datadog count that was retried across an announcement counted twice

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

An Agent sent 7 orders, missed the answer, announced its host's tags and sent them again. They counted as 14.

## The cause

The tags at the time of the request named the series. **The rule:** a point's labels do not depend on when it arrives.

## The fix

The catalog keeps a host's last four former tags with the time at which each ended, and a point gets those of its own timestamp. New tags apply from a whole second that is one to two seconds after their announcement, and the 202 waits for that.

The same test saw nodes store points without acknowledged tags just after all had crashed, since their copies of the catalog were behind. A node now refreshes its copy before it decodes a Datadog request, unless it has done so in the last half second.

## What it costs

Points from before an announcement never get its tags. A request waits up to 3 s as the catalog goes down, and is then stored by the tags that its node has.
A retry can still be named differently if the first attempt was dated ahead of the cluster's clock, or went to a node that could not reach the catalog. Since 0.5.0 that is so only for the hosts of [U400](u400-tags-that-are-stored-in-series.md).

## The tests

`TestAChangeOfAHostsTagsNeitherDoublesNorInterruptsASum` in `test/cluster`. No test covers the refresh after a crash.
