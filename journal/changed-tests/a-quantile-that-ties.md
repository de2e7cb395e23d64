# The benchmark's check of a quantile that ties

`TestEveryFormatGivesTheSameAnswers` failed once: a host's 99th percentile was 1.000000000000017, where the check wanted 0.5.

Both figures are bounds of buckets, or nearly. That is what a tie gives: 99% of the requests end exactly with the bucket of 0.5, and the next one is empty. The last bits of the rates then choose between the two ends of the empty bucket. The failed run's points were not kept, so this is inferred from the two values. Such ties are in 9 of 36,000 early steps of the simulated hosts.

The check now also takes the value of a quantile that is 10⁻¹³ lower or higher. `TestAQuantileThatTiesMayLieAtEitherEndOfAnEmptyBucketAndNowhereElse` fails without that, and shows that values between and beyond the two ends are still wrong.
