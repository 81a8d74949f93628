# HG129 (open): One hung call of the token source blocks a renewal for 85 s

**Found by** an independent model tester, as a cost of the fix of [LD80](ld80-refused-call-cancels-renewal.md).

**Symptom.** A token backend refused concurrent requests and hung on one. Tokens lasted 40 s, and both origins restarted.
They refused the Go publisher's expired token, and `Finish` returned 35 s late. No frame was lost. No viewer was measured.

**Cause.** `callWithHedging` cancels the hung call only after `renewalTimeout`, and the backend refuses every other call until then.

**Why it is open.** The client cannot tell a hung call from a slow one. Cancelling it at the first refusal was LD80, which lost frames.

**Test.** `TestKnownBugHG129HungCallBlocksRenewalIfConcurrentCallsAreRefused` is an expected failure.
