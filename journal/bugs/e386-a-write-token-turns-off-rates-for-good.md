# E386: a `write` token can turn off `rate` of any of its tenant's metrics, for years

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** access, lost page
- **Takes** plain use of a documented route by an agent's token, in any tenant: it can send the one delta that is needed.
- **Promise** The scope `write` allows "Sending samples" (docs/security.md). Changing what rules do needs `rules`. `POST /api/v1/rules/replayed` is "for `rules replay --record`" (docs/reference.md), which covers only the past.
- **Shown** 3 of 3 runs. Control, without the call: 0 of 2.

A write-only token, such as the one that all hosts share in "Get started", sends one OTLP delta, `orders`. It then posts `{"metric": "errors_total", "expr": "orders > 0", "to_ms": <in ten years>, ...}`, and gets 202.

From then on `rate(errors_total[5s])` gets 422: "its recording rule samples deltas". No such rule exists, and the metric is an ordinary counter. An alert on that rate does not fire, though its errors go on.

Revoking the token and deleting both metrics do not end it. I found no route that lists or removes the note.

## The cause

Sure. `ReplayRoute` (api/rulesapi/replayed.go) takes any metric and any `to_ms` with the scope `write`. `Notary.Note` checks only that `expr` would sample deltas, and stores the `Sampling` in the catalog. `Samplings.With` drops one only beyond 1,000, and the latest `Until` goes last.

## The same mistake elsewhere

By the code, the same token can push out true notes with 1,000 of its own. Ask for `rules` too, as `X-Tidemark-Rule-Output` does. Refuse a `to_ms` in the future. Let a deletion of the metric remove its notes.

## The fix

The route needs the scope `rules`, and refuses a `to_ms` that is over a minute ahead. A bound on the time alone would have let a sender repeat the call for ever.

## The test

`TestOnlyWhoeverMayChangeRulesNotesAReplayAndOnlyOfThePast`.

## What it costs

`rules replay --record` needs the scope `rules` in a tenant that has deltas. The first fix asked that of nearly every rule in any tenant, which `TestOnlyWhoMayWriteRulesRecordsPastTheDropRules` showed.
