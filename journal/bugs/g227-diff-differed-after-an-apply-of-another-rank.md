# G227: `diff` reported a difference right after an `apply` by a token of another rank

Area: Queries, the UI and the commands

An outside test of 6a0bd223 applied a folder with an administrator's token, and checked it with a `read` token. `diff` exited with 3, and said that a secret differed. The fixes of E374 and E382 had brought this in.

## The cause

`apply` sets a value that the caller's own layer lacks, even if it is in force, so that it outlasts a change of the defaults. `diff` counted such a step as a difference.

## The fix

`diff` leaves out the steps that only set what is in force. `apply` still takes them.

## The test

`TestATeamCannotLiftWhatTheAdministratorHasApplied` compares in both directions.
