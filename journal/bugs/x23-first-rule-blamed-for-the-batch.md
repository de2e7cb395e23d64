# X23: a group's first rule was set aside for a later rule's crash

Area: Tenants, strangers and overload

## How it showed

A second reader of [X19](x19-a-crash-repeats-itself.md) put a healthy alert before the rule that crashes, and let the crash come in the query that a group's rules share. The healthy alert was set aside, and its breach of 50 s never paged. No release had this.

## The cause

The first rule that needs a result queries for the rest of its group too, and did so under its own name. The fix's test had the guilty rule first, and kept it out of the shared query.

## The fix

The shared query is work of its own. If it crashes or is set aside it gives no answers, so each rule is queried by itself, and only the guilty one is set aside.

## The tests

The first part of the scenario `crashes-beside` in `ruler` is the first case. Without the fix the page is missing.

## What it cost

A crash that cannot be recovered from can take a node twice before each pause: in the shared query, and in the rule's own.

## What failed first

Nothing.

## How it was attacked

A second reader read the change and ran its scenario, and found nothing. They wrote no attack of their own.
