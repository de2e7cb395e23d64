# A66: false and missed pages on crowded cores have no known cause

Area: Late data

**This is a lead:** it did not show again.

## What was seen

One false page on crowded cores; early watermarks in starved runs of `abandoned-uploads`; 13 missed pages in a long overload.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

Nine starved runs of 2cd29d4a for [A17](a17-false-pages-on-a-starved-host.md#how-it-was-brought-back) had no false page. Their one missed page was rightly held for a backlog when the run ended. `abandoned-uploads` was not run again.

[Starved senders](../crowded-cores.md) that send nothing are outside the promise, and those that miss an answer are [A19](a19-a-sender-that-never-gets-the-answer.md).
