# E406: `revoke-person` by email says that all is revoked, and revokes nothing

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** access
- **Takes:** plain use, with a provider whose ID tokens have no `email`
- **Promise:** "`tidemark token revoke-person NAME` does the same for what a person has made, and ends their present sign-ins. The name is their subject or email address" (docs/security.md).
- **Shown:** 2 of 2 runs, and 2 of 2 with `--ahead`. The control, with the address in the token, passed 1 of 1.

OpenID Connect Core, 5.4, returns the claims of the scope `email` from the UserInfo endpoint when the code flow is used. The ID token need not have them, and the mock's does not.

An administrator signs in, makes an `admin` token, and leaves the firm. `tidemark token revoke-person leaver@example.com` exits with 0, and prints "Every sign-in so far of leaver@example.com is revoked."
The sign-in still administers the cluster. So does the token, which never expires.

With `--ahead` the token has the address, but the provider's clock is a minute fast. A sign-in from the last minute then outlives the revocation, with the same message. The tokens that it has made so far are suspended.

## The cause

`person` in internal/api/access/person.go takes the address from the ID token alone, and nothing asks UserInfo. The command takes a name that no sign-in has ever had for a success. `identifyPerson` compares the provider's `iat` with the cluster's clock. Sure.

## The same mistake elsewhere

By reading, a mistyped or changed address gets the same message, and `email_verified` is never read. Record each person's names as they make a token, and refuse or warn of a name that matches nobody. Allow some minutes for `iat`.

## The fix

From cluster version 12 the catalog remembers who has signed in, until a week after the sign-in ends. A revocation by address also revokes the subjects that have used it. One that matches nobody is still recorded, since a sign-in may have yet to be used, but gets 404, and the command exits with 1.

## The test

`TestRevokingAPersonFailsForAStrangerAndOutlastsARestore`.

## What it costs

One change of the catalog for each person and week.
