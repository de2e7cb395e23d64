# T1485: a program that redirected to a node got `backup`'s token

Area: Storage, backups and imports

## How it showed

An outside test of the fix of A52 found it, with such a program at a node's listed address.

## The cause

The question for the node's ID followed the redirect, and a real node answered it.

## The fix

That question follows no redirect. A program that passes requests on as a proxy still counts as a member, and only TLS keeps it out.

## The test

`TestAProgramThatRedirectsToAMemberIsNone` in `internal/backup`.
