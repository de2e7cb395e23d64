# T516: a limit that is typed in Settings is lost

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, a limit that is typed in Settings is lost. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: In Settings, type a limit, press Enter, and leave
- Expected: It is saved, or a question
- Got: It is lost. "10,000", as Usage prints it, is refused. An administrator who raises a ceiling is told that only an administrator may

## What has been tried

No fix has been tried yet.
