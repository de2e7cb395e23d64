# A summary in place of an equal share of alert state

| Test | Change | Why |
|---|---|---|
| `TestTenantsThatCameFirstLeaveAnotherAnEqualShareOfAlertState`, marked for [A35](../bugs/a35-a-rule-beyond-its-share-of-alert.md) | Replaced by `summaries_test.go`, in which a rule with no room at all must page once under its own name | It asked for one particular fix. The manual promises half of an equal share, and any share can be outgrown |

## The second reader's verdict

**The change stands, with a test added.** The marked test asked for a whole share, which was never promised, and the new ones ask for what matters, which is the page.
But they take away the tenant's own room and not the node's, so nothing checked the half that is promised. `TestTenantsThatCameFirstLeaveAnotherHalfOfAnEqualShare` now plays the old history for that.
As the old test did, it counts one tenant more than there are. Large rules get only three quarters of that half.
