# G373: `starter agent` fails at a node of the last release

Area: Storage, backups and imports

## How it showed

An outside test of b3baedd5 found it. The new program got 400 for an unknown field. It came with the fix of E379, and no release had it.

## The cause

The command and the Get started page always sent `at_most_as_maker`.

## The fix

They send it only after a 403.

## The test

The outside test's script. `TestTheAgentsTokenOfAMakerThatExpiresEndsWithIt` has the second request.
