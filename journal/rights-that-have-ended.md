# Rights that have ended

Date: 2027-01-10. Status: current.

## The problem

An outside test of f5a61808 paused one node of three, ended a right at the others, and then sent five changes to the paused node. A revoked token got 401 five times of five. A suspended token ([E371](bugs/e371-a-suspended-token-deletes-series.md)) and a revoked person ([E370](bugs/e370-a-revoked-person-makes-a-lasting-token.md)) made all five, and the person made a token that lasted. With no fault at all, a body that came 3 s after the revocation did the same.

The door asked four questions of a credential: is it there, expired, suspended, confirmed? The catalog's log asked only the first, and knew nothing of people.

## The options

| Option | Why, or why not |
|---|---|
| Have the log ask every question of every entry | Replicas replay old entries, and those of the last release apply new ones. Both would judge differently, and drift apart |
| Bring the catalog up to date before each change, and ask at the door again | It needs no format, and also covers dashboards and silences, whose logs know of no tokens. But a node can be paused between the question and the proposal, and silences must work while the catalog is down |
| Put what the log needs into the entry's caller: `strict`, and the sign-in | An old entry lacks both, and is judged as it was. It is exact, but only for the catalog's own changes and for deletions, which begin with one |
| Stamp each entry with a time, to judge expiry in the log | The proposer would stamp it, so it proves no more than the proposer's own check |

We took the second and the third together. The second runs as a change begins and at the end of its body, in one place that every route passes. It calls the door's own function, so the two cannot differ.

A first draft failed the body only at its end, after handing over its last bytes. `json.Decoder` stops at the end of a value, and never sees such an error. So the last bytes are withheld too.

## What it costs

A change by a token or a sign-in makes one or two more calls to the catalog's leader. Writes of samples, reads and `--admin-token` make none.

## What it does not cover

While a node cannot reach the catalog, it goes by its token lease. For those two minutes an ended right can still read, write, and change dashboards and silences there, as the manual says.
