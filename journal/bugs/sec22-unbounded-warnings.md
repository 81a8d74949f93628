# SEC22: One audio message retained 56 MB of warnings

**Found by** an independent model reviewer. A multitrack message of 2 MiB caused 262,143 warnings.

**Cause.** The reader stored each distinct warning, and one quoted the sender's codec tag.

**Fix.** The reader passes on 64 distinct warnings, and then one that says so. An FLV input warns of an unsupported audio codec once, so it does not use up that limit.

**Test.** `TestUnknownAudioCodecTagsCauseBoundedWarningsAndMemory` failed before the fix.

**Cost.** Further kinds of warning are omitted.
