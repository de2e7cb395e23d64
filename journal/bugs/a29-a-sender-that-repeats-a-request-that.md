# A29: a sender that repeats a request that got 400 pages

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A sender that repeats a request that got 400, and holds back newer samples, pages.

## How it showed

A review of the documents of 1a1dfa2e found it. Some senders take no answer as final. One that got 400 for a bad point sent the same request again and again, with its newer points behind it.

## The cause

A rejected request counts as a stored one. Its late points hold for a horizon, and are then taken for those of an exporter whose timestamp has frozen.

## What has been tried

Commit ba34effc took a rejected request that came again for a failure, and awaited it for a horizon after its last try. But a job that posts its last result again sends the same requests, and held its tenant without end ([T1146](t1146-a-job-with-one-bad-line-holds-its-tenant.md)). That was undone.

Thought through, and not built: a sender that is stuck had each earlier request accepted, and sent none twice. That would tell it from most such jobs, but not from the one below. And a request that gets 400 gets it for ever, so the wait would have no end, and would hold other hosts' pages as in T1183.

## Two histories

1. A sender posts new points every 10 s. One request gets 400, and it repeats that every 10 s, with its newer points behind it.
2. A timer posts a job's latest result every 10 s. The job dies as it writes one, which leaves a broken last line. The timer goes on posting that.

The requests are the same bytes at the same times. The first must not page, and the second must.

## The test

`TestASenderIsAwaitedWhileItRepeatsARequestThatGot400` is marked.

## The second reader's verdict

A second reader agrees that the two histories send the same bytes at the same times and need opposite answers, and that a wait for a request that always gets 400 would have no end. The second history needs a job that puts its own timestamps on its points, and that had a new result for every post. So no rule is right for all senders, though the rule that was not built would be right for more of them.
