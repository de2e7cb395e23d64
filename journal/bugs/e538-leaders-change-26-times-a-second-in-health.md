# E538: leaders change 2.6 times a second in health

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Leaders change 2.6 times a second in health. No test shows it yet.

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

Leaders change 2.6 times a second in health, as hosts' shares waver. Nobody has measured whether that shortens the tail or makes it. Each change can repeat a notification (A37).
