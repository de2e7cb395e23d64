# U2: picking another tenant during a Save overwrote that tenant's rules or pager

Area: Queries, the UI and the commands

## How it showed

With the catalog stalled for a moment, we pressed Save in tenant a and picked b. Tenant b's rule group was replaced by a's. On the Receivers page, its whole configuration was.

## The cause

Both editors first fetch and then post, and each request read the tenant from the address anew.

## The fix

`useAction` reads the tenant once, as the action begins, and the editors pass it to each request. What follows an action, such as going to another page, is left out if the tenant has changed. If the action then fails, the browser says so in a dialog, since its form is gone.

Loading the page anew at each change of tenant would have cut the Save off halfway, without a word.

## The tests

`TestASaveStaysWithItsTenant` in `test/e2e` is the first case, in Chromium. It failed with the old program.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

We read every other action of the UI. Each makes one request, before any wait. Three of them changed the address afterwards, which would have opened one tenant's dashboard in another, and now do not.

A second reader ran the first case again in Chromium. It failed with the earlier pages and passed with these. By reading, every other change that the UI makes is a single request, sent before any wait.
