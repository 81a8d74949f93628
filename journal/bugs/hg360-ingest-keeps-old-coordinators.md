# HG360: An RTMP stream stalled after coordinators and origins had moved

**Found by** an independent model tester. The encoder stayed connected, and 1,809 of 3,159 frames were saved.

**Cause.** Each stream's client kept the coordinators' public URLs of its start, so it could not learn the origins' new addresses.

**Fix.** The node passes the URLs of its view to the client every second, through the new `Client.SetCoordinators`.

**Test.** `TestStreamFollowsACoordinatorToItsNewAddress`.

**Cost.** One more method in the Go client.

**Rejected.** Disconnecting the encoder after some time without an origin would discard the frames that wait.
