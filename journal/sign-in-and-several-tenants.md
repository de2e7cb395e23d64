# How do people sign in, and read several tenants?

Date: 2027-01-08. Status: current.

**Decision.** A person's ID token is their bearer token, and its groups are their rights. A read of several tenants is an ordinary read of each, joined below Prometheus's engine.

## The problem

The UI asked each person to paste a token, and the log of changes could name only that token. The platform's own engineers could not ask one question of two tenants: `a|b` got 400.

## Signing in

| Option | Verdict |
|---|---|
| Exchange the sign-in for one of Tidemark's tokens | Each sign-in would be a change of the catalog, which every node holds. Not built. |
| A session cookie | It needs a key that all nodes share, and opens every route to requests from other sites. Not built. |
| The ID token as the bearer, kept by the tab | Kept. Nodes keep no state. The price is that a sign-in cannot be revoked before it expires. |

A JWT cannot write live points. Tidemark holds a tenant's alerts for a sender whose token has expired, or cannot be looked up, because its own tokens name their tenant under a signature that any node can check at once. A JWT may need the provider first.

The test signs in with Chromium at mockoidc, a provider that runs within it. No provider of production has been tried.

## Several tenants

Running the expression for each tenant and joining the answers is wrong for `sum`. Pushing parts down needs a planner that knows of the label. So the join is made where a read fetches: each tenant's raw points get the label, and the engine and its sandbox go on as usual, pairs included. Nothing is pushed down, so such a query costs what one on the raw path does. The test compares it with one tenant that was sent all the series.
