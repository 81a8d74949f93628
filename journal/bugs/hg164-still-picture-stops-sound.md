# HG164: One stall during a still picture stopped live sound and events

**Found by** an independent model tester. After an outage or a task of 2.5 s, viewers had no sound until the game drew again.

**Cause.** A late sender sent nothing live until a fresh keyframe, which needs a picture.

**Fix.** After 250 ms without a recent picture, both senders skip to a recent audio or event frame, and the session repeats the latest events. The keyframe request stays.

**Tests.** `TestSoundAndEventsContinueAfterAnOutageDuringAStillPicture` on seeded uplinks, and `publisher_still_picture.txt`. In Chromium, both triggers left no silence from 5 s after the fault.

**Failed attempt.** The first JavaScript version trimmed its buffer also when it appended no repeat. The random comparison with Go found that. It also skipped at once, which added repeats after every stall of an encoder.
