# T516: a limit that is typed in Settings is lost

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI in Chromium found it.

- Steps: In Settings, type a limit, press Enter, and leave
- Expected: It is saved, or a question
- Got: It is lost. "10,000", as Usage prints it, is refused. An administrator who raises a ceiling is told that only an administrator may

## The cause

The fields were no form, so Enter did nothing, and the page had no guard against leaving. It acts for the team, whoever has opened it.

## The fix

Enter saves, leaving asks, and a number may have commas. Only changed settings are sent. An administrator whose value is above the ceiling gets a button that raises it. Raising it unasked was weighed, but a slip of one digit would then pass.

A first version saved `0,050` as 50, though that comma can only be a decimal one. No release had it. A number with commas may not begin with 0, so that text is refused.

## The test

`TestSettingsSaveWhatWasTyped` and `TestATeamsTokenIsToldWhatItMayNotDoAndKeepsItsDraft`.
