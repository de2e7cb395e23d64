# A29: a sender that repeats a request that got 400 pages

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A sender that repeats a request that got 400, and holds back newer points, pages.

## How it showed

A review of the documents of 1a1dfa2e found it. Some senders take no answer as final. One that got 400 for a bad point sent the same request again and again, with its newer points behind it.

## The cause

A rejected request counts as a stored one. Its late points hold for a horizon, and are then taken for those of an exporter whose timestamp has frozen.

## What has been tried

Commit ba34effc took a rejected request that came again for a failure, and awaited it for a horizon after its last try. But a job that posts its last result again sends the same requests, and held its tenant without end ([T1146](t1146-a-job-with-one-bad-line-holds-its-tenant.md)). That was undone.

Not tried: a sender that is stuck had each earlier request accepted, and sent none twice. That would tell it from most such jobs.

## The test

`TestASenderIsAwaitedWhileItRepeatsARequestThatGot400` is marked.
