# T122: a signing key that the OpenID provider has withdrawn still makes administrators

Area: Tenants, strangers and overload

## How it showed

An outside test of sign-in replaced the provider's key, as one does after a leak. 330 s later a token that was newly signed with the old key still got 200 from `/admin/tenants`.

## The cause

A node kept one verifier for its whole life. go-oidc fetches the keys again only when none that it has verifies a token, so the old key lasted until somebody brought the new one to that node.

## The rule, and the fix

What a node knows of somebody else's decision has an age, and a node that cannot renew it refuses retryably. The discovery document and its keys now last two minutes together.
A failure to fetch the keys used to give 401, which makes the UI forget the sign-in. It now gives 503.

## What else was weighed

| Option | Why not |
|---|---|
| Go by the keys' `Cache-Control` | The provider would choose the bound, and the documents could state none |
| Keep the old keys for longer while the provider is down | Whoever has stolen a key may also be the reason that it is down. The stated bound would be that longer time |

## The cost

Each node that sees sign-ins makes two calls to the provider every two minutes, and the requests of that moment wait for them. In an outage of the provider, people who are signed in get 503 after two minutes at most. They used to go on until their tokens expired.

## The tests

`TestAWithdrawnKeyStopsWorkingThoughNobodyUsesTheNewOne` and `TestANodeThatCannotRenewTheKeysRefusesRetryably`.
