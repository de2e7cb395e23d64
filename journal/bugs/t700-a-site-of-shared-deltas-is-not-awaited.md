# T700: a site that sends only a shared delta is not awaited

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

If two named sources send only a shared delta without a host's label, and one is cut off, the tenant is not held and a rule on the sum pages. It takes an ordinary fault.

## How it showed

It was found while [T343](t343-a-shared-delta-looked-complete.md) was being fixed, by leaving the hosts' gauges out of that case. Shown: 2 of 2 runs on real processes.

1. Start one node with an Alertmanager.
2. Every 5 s, two senders post a Datadog count `orders` with the tag `service:shop` and no host. One has `X-Tidemark-Source: eu` and adds 50. The other has `us` and adds 70. They send nothing else.
3. After 55 s, add the alert `increase(orders[30s]) < 500`, with an interval of 5 s.
4. After 25 s more, let `us` queue its requests for 80 s, and then deliver them.

During the cut, `held_by` in `/api/v1/watermark` is empty, and the alert pages. Afterwards every window has 720.

## The cause

By reading. `judgeSilence` in internal/watermark awaits a silent source only if `hasSeveralHosts`, and one series without a host counts as one machine. Also, `CountRunning` counts no shared series for the silent source, so nothing of it seems to be missing.

## What has been tried

No fix has been tried yet. With gauges of three hosts added to each site, the test below passes.

## The test

`TestASiteThatSendsOnlyASharedDeltaIsAwaited` in `test/cluster` shows it.
