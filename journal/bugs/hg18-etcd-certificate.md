# HG18: An invalid node.pem broke etcd

**Found by** an independent model tester, on the guards. With a truncated file, the quorum did not return after connection
resets. With a byte order mark, a restarted coordinator never rejoined.

**Cause.** etcd takes only paths, and reads the files for each connection, without the node's validation and decoding.

**Fix.** The coordinator gives etcd a normalized copy of the last valid files, in its data directory, and deletes it at exit.
A directory for temporary files was rejected, because cleaners empty it and minimal containers lack it.

**Test.** `TestEtcdUsesTheLastValidNodeCertificate` failed before the fix.

**Rerun.** The tester's script and its control both pass on real processes.

**Cost.** The coordinators' private key is in a second file, with the same mode.
