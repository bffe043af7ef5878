package io.tierflow.transport;

import java.util.function.Consumer;

/**
 * One attempt to connect to a node.
 *
 * @param verificationCount that of the node's {@link PeerProcess} when the attempt began
 * @param onAccepted runs if the process that answers is the node's process
 */
record Dial(
    int nodeId,
    PeerAddress address,
    Purpose purpose,
    long verificationCount,
    Consumer<ProcessIdentity> onAccepted) {
  enum Purpose {
    MESSAGES,
    /** Learns which process listens at the address, and closes. */
    VERIFICATION
  }
}
