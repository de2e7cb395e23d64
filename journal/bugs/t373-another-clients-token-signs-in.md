# T373: a token that the provider issued to another client signs in

Area: Tenants, strangers and overload

## How it showed

An outside test of sign-in sent a token with `azp: wiki` and `aud: [wiki, tidemark]` to `POST /admin/tokens`, and got an administrator's token that never expires. An access token, and a token without a subject, were taken too.

## The cause

go-oidc's verifier asks only whether the client is among the audiences. We had taken it for the whole check.

## The rule, and the fix

Only an ID token that was issued to this client signs in. `checkOwnIDToken` requires that `azp` is this client, or that it is the only audience; that the token has a subject; and that `typ` or `token_use`, if the provider sets them, do not name another kind.

Refusing every token with a second audience would be stricter. It was not chosen, because such a token with our `azp` was given to us and to nobody else.

## The cost

None in time. A script that sent an access token must send the ID token, as the documents always said.

## The test

`TestOnlyThisClientsIDTokensSignIn`.
