# A29: a sender that repeats a request that got 400 pages

Area: Late data

## How it showed

A review of the documents of 1a1dfa2e found it. Some senders take no answer as final. One that got 400 for a bad point sent the same request again and again, with its newer points behind it.

## The cause

A rejected request counted as a stored one. Its late points held for a horizon, and were then taken for those of an exporter whose timestamp has frozen.

## The rule, and the fix

A request that comes again explains its sender's silence. An intake knows a rejected one by its first point, its newest, its length and its first bytes. From the second time on it has failed, and is awaited as any failure is: for a horizon after its last try.

Two kinds of repeat show nothing, and hold nothing. One has no valid point or no timestamps, as a job's may at every run. The other had old points the first time too.

## The cost

A sender that is stuck in this way holds its tenant's wide aggregates, [as any stuck sender does](a59-one-stuck-sender-holds-its-tenants-absent.md). No format has changed.

## The test

`TestASenderIsAwaitedWhileItRepeatsARequestThatGot400`.
