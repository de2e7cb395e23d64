# The benchmark's check of a quantile that ties

`TestEveryFormatGivesTheSameAnswers` failed once: a host's 99th percentile was 1.000000000000017, where the check wanted 0.5.

Both figures are bounds of buckets, or nearly. That is what a tie gives: 99% of the requests end exactly with the bucket of 0.5, and the next one is empty. The last bits of the rates then choose between the two ends of the empty bucket. The failed run's points were not kept, so this is inferred from the two values. Such ties are in 9 of 36,000 early steps of the simulated hosts.

The check now also takes the value of a quantile that is 10⁻¹³ lower or higher. `TestAQuantileThatTiesMayLieAtEitherEndOfAnEmptyBucketAndNowhereElse` fails without that, and shows that values between and beyond the two ends are still wrong.

## The second reader's verdict

A second reader agrees that the old check was wrong, and that the new one is as strict about what is promised. The failure was very probably a tie: 1.000000000000017 lies 1.7 × 10⁻¹⁴ into the bucket from 1 to 2.5, so the server's rank equalled a bucket's count but for its last bits, and the expected 0.5 is a tie in the check's own counts. A truly wrong answer cannot be ruled out without the run's points, but it would have needed a tie on both sides as well. Away from a tie the shift of 10⁻¹³ adds next to nothing, and at one it admits only the other end of the empty buckets, so all it can hide is an error that lands on just that value at such a step.
