# H24: restarts ended the wait for a tenant that had stopped with the health checks

Area: Late data

## How it showed

In the simulation, without `--external-url`, the load balancer was down for nine minutes while a second tenant wrote straight to a node. The nodes were restarted meanwhile, one by one or all at once. A horizon after the last, the first tenant's watermark passed points that its senders still held.

## The cause

The wait of [H19](h19-a-tenant-that-feigns-an-outage.md) was only in the observers' memory. The fix of [H10](h10-restarts-forgot-the-sign.md) does not cover it, since that keeps an outage going only until some write comes.

## The fix

An observer keeps each wait in its `balancer` file: the tenant, the checker, and when it began. It goes on reporting the wait until either of the two is back, or a probe succeeds. The time is kept so that a restart takes no release back.

## The test

`TestRestartsDoNotEndAnOutageThatADirectWriterHides`, in the simulation, is the first case. Both its variants failed before the fix, and pass now. No test covers the field in the file. By hand, a real node was killed during such a wait, and 150 s after its restart it still held that tenant, and not the other.

## What it cost

A field in that file, at cluster version 4. A node that becomes an observer again may report an old wait, which holds its tenant for one horizon. A wait whose tenant and checker never return stays in the file.
The wait still ends if all three observers lose their disks, or give way to other nodes, during the outage.

## What failed first

Nothing.

## How it was attacked

A second reader read the fix for waits that never end or come back after a release, and found nothing beyond the costs above. They ran no case of their own.
