# One source of a host's tags

Date: 2027-01-10. Status: current.

Three parts each worked out a Datadog host's tags in their own way: queries from the announcements, the intake from a read of the whole day, and drop rules from the stamps in the catalog. They disagreed before a first announcement, when a table was full and while the bucket was down. A rule that keeps `env=prod` dropped 19 of a production host's 20 flushes.

**The rule:** `Engine.HostTags` gives the intake and its drop rules what the join gives a query, from the same table. It reads the last 90 minutes first, and the day only for a host that those leave open. A full table costs speed, and no sample or tag.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Points from before a first announcement | Let the first stamps cover them; store them without, and join | Join. A flush that races the announcement would otherwise be stored under two names, with nothing to end the first, and a retried count would double. So the keys of a host that is stamped for a rule are now noted too |
| An Agent that has not announced | Drop; store; 503 | 503, for two minutes at each node. Storing would never end for an Agent that announces nothing. A request without the Agent's headers or its own series is not made to wait, since scripts never announce |
| The tags cannot be read | 503; store | Store. Writes must go on while the bucket is down, and an unwanted series does less harm than a lost one |
| Over 512 keys | Forget keys by date; store those that fit; take any label for a key | The last. A key is needed for as long as its announcements are kept, so dates free nothing for months, and a key that does not fit would be missed in silence |
| The day's announcements in a query | Read them anew every ten minutes; add to what is kept | Add. The nodes already confirm that nothing old has changed. A node that has kept nothing, and fails to read the day, lists the selected hosts and goes on if each has announced lately |
| A check with a metric's name | A prefix for all checks; the judge of second writers; a prefix once the name is shared | The last. The first renames running series. The judge might part the metric and not the check, would mark every answer, and sees nothing if their tags differ |

## What it costs

None of this was timed.

- A stamped host, and a series that a rule drops by labels that it has, cost no read. A host without stamps costs one for each flush, if a drop rule names a key that other hosts have.
- In a tenant whose rules name a host's key, queries that name such a key are now joined and not cached, and a new token may not name one. That is what the manual already said of host tags.
- A tenant that has overflowed its keys loses the cache and the batching of rules for every query that names a label, for good.
- Each series of Datadog's costs a search among its tenant's checks, if that has any.
- Cluster version 12 adds three fields to a tenant's `tag_keys`. Until then a 513th key still gets 400, and no check is renamed.
