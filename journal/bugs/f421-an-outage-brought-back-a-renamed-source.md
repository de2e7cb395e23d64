# F421: an outage brought back the wait for a source that had been renamed

Area: Late data

## How it showed

In the simulation, a tenant's hosts were given an `X-Tidemark-Source` one by one, after a pod had ended without stale markers. Later the load balancer was down for a minute. The tenant was still held five minutes after that, and by the code would have been for its patience of two hours.

## The cause

While its way is closed, every source is in doubt, with all the series that it ever had. Once the way opened, only a single host's doubt closed by itself. The old name had had several hosts, and was never heard again.

## The fix

A doubt also closes then if it began after its source was due. That silence had been believed, so only the closed way was a reason to wait.

## The tests

`TestAnOutageDoesNotBringBackTheWaitForARenamedSource` was seen to fail.
