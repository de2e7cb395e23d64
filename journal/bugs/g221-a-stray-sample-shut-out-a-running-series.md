# G221: at a limit, one stray sample had a running series' sender refused

Area: Tenants, strangers and overload

An outside test of b448b4f7 found it. No release had it.

## How it showed

A job was at its budget, and another version of its library wrote one sample. The running sender's next 20 samples got 400, which named the very series that existed. At `max_series` they got 503.

## The cause

The stray took the series over, so the running sender was the one to go apart. Its half was a new series, and the intake put that to the tenant's limits.

## The fix

The leader says when it needs labels only for the halves of running series, and the intake then asks no limit. That ends once a series has eight halves, so that a tenant cannot multiply its series this way. The halves still count towards the limits for other series.

## The test

`TestNoSuccessorLosesASampleAtALimitOrBeforeTheUpgradeIsFinalized` in `internal/intake`.
