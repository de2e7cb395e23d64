# E405: another client's access token signs in, if it has the standard's form

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** access
- **Takes:** a rare combination: the provider gives another application access tokens whose one audience is Tidemark's client ID, with the person's groups
- **Promise:** "the API takes that client's ID tokens as bearer tokens" (docs/security.md). "Only an ID token that was issued to this client signs in" (journal/bugs/t373, which is closed).
- **Shown:** 2 of 2 runs, each with all three forms. The control, which adds `azp`, got 401 for all three.

A mock provider issues an access token to the client `wiki`, for a person in `tidemark:admin`. Whoever holds it posts it to `/admin/tokens`, gets 201, and has an administrator's token that never expires. That is T373's symptom again.

| Form | Says that it is an access token by | Names its client in |
|---|---|---|
| RFC 9068 | `typ: at+jwt` in the JOSE header | `client_id` |
| Okta's | `scp` | `cid` |
| Entra's version 1 | `scp` | `appid` |

None of these forms needs `azp`. The tokens are a mock's, and no real provider was tried.

## The cause

`checkOwnIDToken` in internal/api/access/oidc.go looks for the client only in `azp`, and for the kind only in the claims `typ` and `token_use`. The standard puts the kind in the header, which is never read. Sure.

## The same mistake elsewhere

It lists what is wrong, so each provider's spelling is a new hole. Refuse a header `typ` other than `JWT`, and any of `client_id`, `cid` and `appid` that is not this client. To end the kind, have `/auth/begin` send a `nonce` of Tidemark's own, which only an ID token carries back.

## The fix

The header's `typ` must be `JWT` or absent, and `client_id`, `cid` and `appid` must be this client's or absent. A nonce of our own would end the kind, but the manual lets programs bring ID tokens that they got without the UI.

## The test

`TestOnlyThisClientsIDTokensSignIn` and `TestAnAccessTokenByItsHeaderDoesNotSignIn`.
