# E537: a restarted node takes up to 34 s to be ready

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A restarted node takes up to 34 s to be ready. No test shows it yet.

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

A restarted node takes 13 to 20 s to be ready, and 16 to 34 s after all were killed, by the script's log.
