# E539: the benchmark cannot audit the largest tenant

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

The benchmark cannot audit the largest tenant. No test shows it yet.

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

The largest tenant's audit takes over 32 GiB, so that tenant's points have no audit here.
