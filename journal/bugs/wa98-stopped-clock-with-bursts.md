# WA98: A stopped clock changes the duration of an irregular input

**Found by** an independent model tester, on the inputs. With timestamps that stop for seconds, 24 s were recorded as 18.9 s if the
frames were stamped in bursts of three. They were recorded as 39.7 s if the rate had just risen from 10 to 60 frames/s.

**Cause.** A stopped clock is recognized after ten regular steps, which bursts never give, so later frames repay it. The interval of
repeats is a mean that follows a new rate slowly.

**Fix.** After ten steady bursts, repeats that would need more than 240 frames/s are a stopped clock, and later frames no longer repay them.
The limit that [WA96](wa96-still-start-stretches-bursts.md) added lowers the second result to 25.9 s.

**Test.** `TestStoppedClockKeepsTheDurationOfAnInputWithBursts` replaces the expected failure. All 12 of its cases failed before the fix.

**Rerun.** On real processes, 24 s in bursts of three are recorded as 23.95 s, instead of 19 s.

**Cost.** This fix and that of WA96's long bursts were compared with the earlier code on 60,000 generated inputs with bursts, stalls, pauses and changes of rate.
The duration's error fell by over 0.5 s in 6,312 of them. It rose by that much, to over 2 s, in 154. Of those, 149 have a stopped clock, whose loss a stretched start can offset.

**Still open.** Longer or irregular bursts, and a new rate. Two attempts failed in that comparison:

- Without the ten steady bursts, the rule lengthened 81 inputs whose clock had not stopped, most of them after a stall.
- Following a higher rate at once, with the median of five intervals, made 240 more inputs with a stopped clock worse.

With one burst a second, a stop of 5 s at 30 frames/s has the same timestamps as one second at 180 frames/s, so no rule gets both files right.
`TestKnownBugWA98StoppedClockShortensAnInputWithLongBursts` (now `TestStoppedClockKeepsTheDurationOfAnInputWithBursts`) was expected to fail.

## Outcome

The [timeline rule](../decisions/timeline-rule.md) takes the repeats for a stopped clock, and warns. The other history with the same timestamps, a moment at over twice the frame rate, is then stretched.
`TestStoppedClockKeepsTheDurationOfAnInputWithBursts` now has bursts of 30 frames, and replaces the expected failure.
[The sound](wa80-stopped-clock-at-low-frame-rate.md#sound-as-a-reference) does not tell the two apart.
