# T651: deleting a metric ends the wait for a site that is cut off, and all its hosts page

Area: Late data

## How it showed

An outside test of operators' steps during faults cut off a site of 40 hosts, and then deleted a metric that made up five sixths of its series. No rule read that metric. The wait ended, all 40 hosts paged, and a count of 80 was recorded as 40.

## The cause

A source has moved once at most a quarter of the series that it had are still silent. Deleted series left the count of silent ones, and stayed in the source's size. So they passed for moved.

## The rule, and the fix

Only a series that has come from elsewhere, or been ended by its sender, shows that senders get through. A partition now counts each source's series before and after a deletion, and lowers its size by the difference. That also covers a deletion just before the cut. The only other way in which a series is forgotten, by being idle, already spares those that are awaited.

We weighed setting the sizes to zero. Then one ended pod would hold a source that is renamed afterwards for its whole patience.

## The cost

A deletion reads the partition's series twice more. Replicas must agree on it, so it begins with the first tick that names cluster version 10.

## The test

`TestDeletedSeriesHaveNotMoved`, in which the wait still ends early at version 9.
