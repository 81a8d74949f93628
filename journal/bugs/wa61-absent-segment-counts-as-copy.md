# WA61: An absent segment file counted as a copy until a scrub

An independent model tester found it, on the archive. The tester saw it in the code, and a store test reproduced it.

**Cause.** Summaries come from the index, and only a read or a scrub opened the files.

**Fix.** A node compares the files' sizes with the index at its start and every 10 s, and forgets the frames that are gone.

**Test.** `TestFramesOfAnAbsentSegmentAreForgottenWithoutAScrub`.

**Rerun.** There is no script.

**Cost.** One `stat` call for each segment every 10 s.
