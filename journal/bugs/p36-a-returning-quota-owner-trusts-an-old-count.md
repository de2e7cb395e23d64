# P36: a quota owner that took over again trusted its old count, and granted series beyond `max_series`

Area: Checking the fixes

It broke [promise L3](../../test/promises/PROMISES.md). No point was lost and no answer was wrong.

## How it showed

In [a run](../promise-check-at-version-5.md#the-two-runs-that-were-left) of `verify` with seed 540011, a tenant that may have 3,000 series had stood at just that for 17 s. One node's links then began to lose packets. It went on refusing new series, while the other two took 1,286 more in under five seconds.
[The limits](../fine-print/limits.md#how-exact-the-limits-are) allow only for the series that had been granted and not yet stored, of which there were none. `verify` does not judge how far a limit is overshot.

## The cause

`needsCount` in `internal/intake/limits/owner.go` counted a tenant's series once a second if the account was above half of the limit, and otherwise once a minute. That is sound only while every grant goes through this account.
A node that was the quota owner within the last minute does not know what another has granted since. It went on from its old count, and granted series until that reached half of the limit. So each such node could add up to half of `max_series`.

The nodes do not log their accounts, so for the run this is an inference. It fits: 1,286 is half of the limit less 214, and the tenant had 200 series before its burst, and those of its rules.

## What followed from it

The tenant stayed over its limit until the extra series were deleted, or had been idle for 20 to 25 minutes. Meanwhile deleting a few series made no room, so a sender with a new series stayed stuck, and the alerts that read it waited.

## The fix

A quota owner counts before it grants if its last count is a second old, however far from the limit that was. A second is what the limits allow for.

We would have preferred to count only on evidence that another node had been the quota owner. But there need be none. Each intake chooses by itself, so one can go on asking the first node while the others pass it over, and neither that intake nor that node sees any change. Nor can the stand-in be relied on to tell a node that others fail to reach. Only the shards know, so the count is the evidence.

## The tests

`TestAQuotaOwnerThatTakesOverAgainCountsAnew` in `internal/intake/limits` was the marked test, and passes unchanged. Without the fix the tenant gets 145 series of 100. `TestAQuotaOwnerThatWasPassedOverUnawaresCountsAnew` is the case without evidence, and also fails without the fix.

We did not run `verify` with that seed again, since a seed does not repeat the timing.

## What it cost

A tenant that keeps making series, and is under half of its limit, is counted once a second where it was once a minute. That is one call to each node that has its partitions, and a request with new series waits for it: for 400 ms at most, if a partition has no replica that answers. Tenants above half paid that already. Requests without new series ask for nothing. It is timed below.

## What failed first

A trial counted every 5 s. It passed the marked test, but leaves five seconds' worth of series where one is promised.

## How it was attacked

A second reader undid the fix and saw both tests fail. They also timed it, with four limiters in one process and 5,000 tenants of eight partitions, each of which made a series every second or so. A request took about 44 µs of processor time with the count, and 26 µs without, on a busy machine.
That is a tenth of a core for the whole cluster, and more with a real network. The counted shards were stand-ins, but a real one only reads a number under its lock. By reading, a count that waits its full 400 ms still fits into the 600 ms that an intake gives the quota owner. They found nothing, and did not run real processes.
