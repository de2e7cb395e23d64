# E539: the benchmark cannot audit the largest tenant

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight. The part with the largest tenant was killed for memory, at 32 GiB, after its last phase, and wrote no report.

## The cause

It was taken for the audit, but that needs next to nothing: for 60,000 hosts and 35 minutes it allocates 2 MB, or 226 MB of garbage in an irregular fleet, and keeps none.

The report follows the audit at once. It copies the record of all writes, about 1.8 GB for that tenant, into slices that grow by appending. And the benchmark let its heap grow to five times what was live, whatever the machine had.
This is by reading and arithmetic. The killed process left no profile.

## The fix

The collector now keeps the benchmark within two thirds of its machine or container, and a copy is made at its final size. The run at full size has not been repeated.

## The test

`TestTheReportOfALargeRunFitsItsMachine` in `lab/bench`.
