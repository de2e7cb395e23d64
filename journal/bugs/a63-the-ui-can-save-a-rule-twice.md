# A63: the UI can save a rule twice

Area: Tenants, strangers and overload

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable.

## The cause

A second try looked for the first only in the group that it was about to save into.

## The fix

It also looks where the earlier tries went. If the rule is there, the editor says so and saves nothing. Deleting that copy was weighed, but an equal rule may have been there before.

The reviewer also thought that an import may drop fields without listing them, and named none. That stays a lead.

## The test

`TestARuleWhoseAnswerWasLostIsNotSavedIntoASecondGroup`.
