# E610: typed text is lost without a question

Area: Queries, the UI and the commands

Harm: Lost data

Cause: Tools and the UI

**This bug is open.**

## Known issue

Typed text is lost without a question. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Edit "Routes and receivers", and then press "Add the receiver". Or press Escape in a dashboard's JSON box that has a mistake. Or reload with the cursor in a changed query
- **Expected:** A question
- **Got:** What was typed is gone
