# WA98 (open): A stopped clock changes the duration of an irregular input

**Found by** an independent model tester, on the inputs. With timestamps that stop for seconds, 24 s were recorded as 18.9 s if the
frames were stamped in bursts of three. They were recorded as 39.7 s if the rate had just risen from 10 to 60 frames/s.

**Cause.** A stopped clock is recognized after ten regular steps, which bursts never give, so later frames repay it. The interval of
repeats is a mean that follows a new rate slowly.

**Fix.** The limit that [WA96](wa96-still-start-stretches-bursts.md) added lowers the second result to 25.9 s. The first is unchanged, and nothing
was tried for it. The earlier rule, which judged each run of repeats alone, caused [WA75](wa75-split-bursts.md).

**Test.** `TestKnownBugWA98StoppedClockShortensAnInputWithBursts` is its expected failure.
