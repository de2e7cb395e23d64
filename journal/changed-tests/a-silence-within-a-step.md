# A silence that starts within a step of the clocks

| Test | Change | Why |
|---|---|---|
| `TestASilenceThatIsMadeAfterAStepOfAllClocksMutesAtOnce` | The silence "Between" had to be taken, and now has to get 503 with the way on. Its alert must still page. A silence without a start and an edit must be taken | For a client that shares the step it began half an hour late ([C9](../bugs/c9-a-silence-after-a-step-of-all-clocks.md)) |
| `TestASilenceThatIsSlowToArriveAfterAStepBeginsWhenItSays` | It ends in `IsRefused`, and demands the refusal in place of a start that is late by the step at most | The same |
| `TestASilenceThatNamesTheSteppedPresentBeginsAtOnce`, marked | Replaced by the test above. The mark goes to a client that alone has stepped | Beginning at once would be a guess |

## The second reader's verdict

**As strict.** The old tests accepted a start that was late by the step, and the new ones demand a refusal that says what to do. The alert must still page, and the silences on either side must still be taken.
The table of times checks both edges, for steps in both directions. What is left of C9 keeps a marked test.
