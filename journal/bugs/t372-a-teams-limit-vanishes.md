# T372: a team's limit vanishes, or becomes the administrator's

Area: Tenants, strangers and overload

## How it showed

An outside test of teams' controls set a limit equal to the administrator's, who then raised theirs. The team's was gone.
And an administrator who read a tenant, changed its retention and sent all back had made the team's limits their own, so that the team could not undo them.

## The cause

`OwnChanges` kept a team's value only if it was stricter at that moment. And each `GET` gives the values in force, which a `PUT` stored as its caller's.

The rule that was broken: **an acknowledged change stays, and stays its owner's.**

## The fix

A team's limit is kept whenever it names one. By itself that would have let a team that sends back all its settings pin every limit, so that the administrator's next raise did nothing. So what a document that is sent back has from the other side is taken out first, in `internal/tenant/sent_back.go`.

Having each `GET` give only its caller's values is cleaner, but changes what existing programs read.

## The cost

`configure` has a new field from cluster version 10, and an equal limit is kept only from then.
An administrator's document gets 409 if it lists other `own_limits` than the team has, since it may be either old or edited. One from which `id` was removed is taken as written.
A team that names a list of blocks with the administrator's among them, as the UI's form does, has made those its own too, and must lift them itself.

The UI raised a limit by setting it as the administrator and then as the team, which would now have pinned it. It gives up the team's value instead.

## The tests

`TestATeamsLimitStaysItsOwn` and `TestSettingsThatAreSentBackChangeOnlyWhatWasEdited`, in `test/cluster`. The oracle of `TestATeamsLimitIsNeverLooserThanTheOperators` had the bug built in, and no longer does.
