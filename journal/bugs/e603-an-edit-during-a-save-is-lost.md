# E603: an edit during a save is lost

Area: Queries, the UI and the commands

Harm: Lost data

Cause: The UI

**This bug is open.**

## Known issue

An edit during a save is lost. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Edit a dashboard, press Save while the tenant's leader is paused, and edit on
- **Expected:** A locked form, or a draft
- **Got:** Success, and the later edit is gone (`board.tsx`). Discard during a save, or after a lost answer, leaves the change saved
