# WA313: An MP4 file lacked its last GOP while a new encoder had no frame yet

**Found by** the fault load of an independent model tester, once in 1,080 downloads, while a coordinator was cut off. The file had 493 of 516 saved pictures.
The cause below was found by reading and shown in a test. It fits that run, whose state was not kept.

**Cause.** The file of an unfinished match cuts the tail of the last epoch. After a grant, that epoch has no frame, and the one before it stays open until the coordinators decide. Its last GOP was then omitted without an error.

**Fix.** The tail is that of the last epoch with frames. This also applies to the provisional segments of an interrupted match.

**Test.** `TestLastGOPIsListedWhileAnEmptyEpochFollows` failed without the fix.
