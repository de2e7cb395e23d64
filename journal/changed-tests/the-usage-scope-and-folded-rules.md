# The scope `usage`, and folded rules

Three tests changed with the features that they meet, in 8133ccc8 and 9a1cdfc1.

| Test | Change | The second reader's verdict |
|---|---|---|
| `TestEveryRouteIsGuarded` | Routes that begin with `GET /admin/usage` need `usage`, where they needed `admin`. A `usage` token is tried on every route | Slightly looser. Every tenant's token is still refused there. But any later route with that prefix, and any outside `/admin` and `/debug`, could have taken the scope unnoticed. It now names the two routes, and no other may have the scope |
| `TestThePagesShowAStalledPartitionAndADeadNode` | It first opens the Alerts page with a search, since a quiet group is folded | As strict about the fault: after the stall it opens the plain page, where the waiting group must show by itself. Nothing checked "Evaluated through" on the plain page any more, so `TestWhoeverIsOnCallSeesWhatFiresFirstAndNoClosedTab` now does |
| `TestTheRuleEditorShowsWhenARuleWouldHaveFired` | It finds its rule by a search | As strict. No assertion changed, and after each save it must still find the rule without a search |
