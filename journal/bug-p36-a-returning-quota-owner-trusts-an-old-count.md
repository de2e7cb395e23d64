# P36: a quota owner that takes over again trusts its old count, and grants series beyond `max_series`

**This bug is open.** It breaks [promise L3](../docs/promises.md). No point is lost and no answer is wrong.

## How it showed

In [a run](promise-check-at-version-5.md#the-two-runs-that-were-left) of `verify` with seed 540011, a tenant that may have 3,000 series had stood at just that for 17 s. One node's links then began to lose packets. It went on refusing new series, while the other two took 1,286 more in under five seconds.
[The limits](../docs/limits.md#how-exact-the-limits-are) allow only for the series that had been granted and not yet stored, of which there were none. `verify` does not judge how far a limit is overshot.

## The cause

`needsCount` in `internal/intake/limits/owner.go` counts a tenant's series once a second if the account is above half of the limit, and otherwise once a minute. That is sound only while every grant goes through this account.
A node that was the quota owner within the last minute does not know what another has granted since. It goes on from its old count, and grants series until that reaches half of the limit. So each such node can add up to half of `max_series`.

The nodes do not log their accounts, so for the run this is an inference. It fits: 1,286 is half of the limit less 214, and the tenant had 200 series before its burst, and those of its rules.

## What follows from it

The tenant stays over its limit until the extra series are deleted, or have been idle for 20 to 25 minutes. Meanwhile deleting a few series makes no room, so a sender with a new series stays stuck, and the alerts that read it wait.

## The fix that is left to try

Have the quota owner count before it grants, whenever its last count is more than a few seconds old. That costs a tenant that keeps making series one more round of calls in that time. It was found too late to be built and put through the fault tests.

## The test

`TestAQuotaOwnerThatTakesOverAgainCountsAnew` in `internal/intake/limits` is marked as expected to fail. The tenant gets 145 series of 100. With `recountFar` at 5 s as a trial, it and the package's other tests passed. That constant also says when an account is dropped, so a real fix needs one of its own.

## How it was attacked

There is no fix to attack.
