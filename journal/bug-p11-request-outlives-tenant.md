# P11: a request under way revived its tenant, or landed in the next

## How it showed

With no fault, a write that was in flight at a deletion was retried for eight seconds, and got 204 once the name was used again. A rule group, a dashboard or a pager whose body came after the deletion made the tenant again. A metric's description could reach the later tenant too.

## The cause

The leader answered such a write as if it were only throttled. The other calls created their tenant if they found none, after they had read their bodies. Descriptions were queued by name.

## The fix

That of [L6](bug-l6-later-tenant.md). A change is bound to a generation with or without a token, and creating the tenant is a change like any other, which the catalog refuses. Descriptions are queued with their tenant.

## The tests

`TestARequestDoesNotOutliveItsTenant` is the first story, with and without a later tenant. It failed with the binary of 18c2b0d, and passes now. The second checker's stories `overlap` and `overlap-slow`, which first showed it, hold now. We did not repeat its random runs.

## What it cost

As for L6. Such a request gets 503. Without authentication its retry is a new request, and makes a later tenant, as before.

## What failed first

The test looked for the word "first" as its mark, and found it in an error message.

## How it was attacked

We ran it without tokens, where nothing is revoked and only the generation can tell. By reading, the balancer could also make a deleted tenant again as it resharded it. Its change now names the generation too, but no test hits that moment.

A second reader began the same requests at one of three real nodes, and paused it while the tenant was deleted and made again through another. All were refused, and none reached the later tenant.
