# A summary in place of an equal share of alert state

| Test | Change | Why |
|---|---|---|
| `TestTenantsThatCameFirstLeaveAnotherAnEqualShareOfAlertState`, marked for [A35](../bugs/a35-a-rule-beyond-its-share-of-alert.md) | Replaced by `summaries_test.go`, in which a rule with no room at all must page once under its own name | It asked for one particular fix. The manual promises half of an equal share, and any share can be outgrown |

## The second reader's verdict

Open.
