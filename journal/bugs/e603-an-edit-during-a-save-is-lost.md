# E603: an edit during a save is lost

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Edit a dashboard, press Save while the tenant's leader is paused, and edit on
- **Expected:** A locked form, or a draft
- **Got:** Success, and the later edit is gone (`board.tsx`). Discard during a save, or after a lost answer, leaves the change saved

## The fix

The page is inert during a save. After a save whose answer was lost, Discard reads the stored version, and says so if that has changed.

## The test

`TestADashboardCannotBeEditedWhileItIsBeingSaved`.
