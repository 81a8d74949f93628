# `remove-node` refused after a surviving replica had restarted

An independent model tester found it, on the operator's procedures. A node of an unfinished match was gone, another restarted, and the removal was refused for good.

**Cause.** A restarted node regains full trust only from all holders, and one of those was the dead node.

**Fix.** A removal also succeeds if all other holders answer, and two of them hold every known frame and know of no lost record. That is the evidence that repair accepts when a disk is replaced.

**Test.** `TestRemovalNeedsTwoCopiesWithoutAKnownLoss`.

**Rerun.** The script and its control pass. The refusal during repeated losses of all coordinators was not examined.

**Cost.** A rollback of a survivor that its log end does not reveal no longer prevents the removal.
