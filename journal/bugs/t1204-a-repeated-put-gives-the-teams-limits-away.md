# T1204: a repeated `PUT` makes a team's limits the administrator's

Area: Tenants, strangers and overload

## How it showed

An outside test of the fixes to teams' controls read a tenant as the administrator, emptied `own_limits`, and sent the document back twice. The first `PUT` removed the team's limit and block. The second made them the administrator's. In the last release the first did so already.

## The cause

The fix of [T372](t372-a-teams-limit-vanishes.md) takes the team's present values out of such a document, and after the first `PUT` there are none. The rule is the same: **a change stays its owner's.**

## The fix

A document that was read while the team had limits gets 409 once they are gone. Emptying them removes the override, so that later documents can be told from that one.

## The cost

A retry after a lost answer gets 409, though the first try worked. If an administrator sends `{"own_limits": {}}` by itself in between, the emptied document looks like a fresh one with edits, and is taken as written.

## The test

`TestARepeatedPutDoesNotMakeTheTeamsLimitsTheAdministrators`, in `test/cluster`.
