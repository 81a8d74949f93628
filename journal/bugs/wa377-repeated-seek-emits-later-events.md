# WA377: A second seek to the same time left a later score on screen

**Found by** an independent model tester. After a task of 100 ms, 10 of 10 seeks to the time of the previous seek were followed by an event of the old position.

**Cause.** The page and its worker identified a seek by its timestamp, so a picture that was on its way passed for one of the new seek.

**Fix.** The page numbers its seeks, and pictures and events carry that index.

**Test.** "The events of a seek are not emitted after another seek to the same time" in `web/test/player.test.js`.

**Cost.** None.
