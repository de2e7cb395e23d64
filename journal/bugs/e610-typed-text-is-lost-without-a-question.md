# E610: typed text is lost without a question

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Edit "Routes and receivers", and then press "Add the receiver". Or press Escape in a dashboard's JSON box that has a mistake. Or reload with the cursor in a changed query
- **Expected:** A question
- **Got:** What was typed is gone

## The cause

A field hands its text over when the cursor leaves it, and neither Escape nor a reload moves the cursor. Adding a receiver loaded the configuration anew.

## The fix

Escape first hands the text over, and closes the dialog only if that is valid. It is taken as a key, since a browser lets a page refuse only every other request to close. The query editor guards its own text, and adding a receiver asks.

## The test

`TestWhatIsBeingTypedIsNotLostWithoutAQuestion`, in a browser.
