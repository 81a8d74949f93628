# HG118: `--token-file` failed for a pipe

**Found by** a model, as a lead. Another model reproduced it on real processes.

**Symptom.** `--token-file <(...)` and `--token-file /dev/stdin` failed with "is empty".

**Cause.** The file is read once to check it, and again for each request.

**Fix.** A drained pipe stands for its last token. `TestTokenFileMayBeAPipe` fails without that, and both forms now work on real processes.

**Cost.** None. A named pipe still needs a writer for each read.
