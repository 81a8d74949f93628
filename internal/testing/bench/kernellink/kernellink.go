// Package kernellink carries viewers' packets through real token bucket (TBF)
// queues at MTU 1500, so that the relay's TCP stack meets real queueing, loss and
// round-trip times. It exists to check the model of package link.
//
//	relay's namespace -> this namespace -> TBF on the viewer's TUN device ->
//	loss and delay in this process -> shared TUN device -> viewers' namespace
//
// Loss and delay are applied in user space because netem may be missing. The relay
// must be in another namespace: forwarding detaches a packet from its socket, and
// otherwise TCP Small Queues would keep the bottleneck queue from filling.
package kernellink
