# T502: a mistake in a dashboard's JSON loses the edit or the draft

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI entered a trailing comma and clicked Done, which dropped the edit. `"rows":{}` replaced the page by an error.

## The cause

The dialog closed over its own message, and any JSON became the draft.

## The rule, and the fix

JSON becomes the draft only if `checkShape` finds that the editor can show it. Until it is mended or undone, the dialog stays open.

## The cost

None.

## The test

`TestAMistakeInADashboardsJSONKeepsTheDraft`.
