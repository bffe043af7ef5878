package io.tierflow.transport;

/**
 * One attempt to connect to a node.
 *
 * @param verificationCount that of the node's {@link PeerProcess} when the attempt began
 */
record Dial(int nodeId, PeerAddress address, Purpose purpose, long verificationCount) {
  enum Purpose {
    MESSAGES,
    /** Learns which process listens at the address, and closes. */
    VERIFICATION
  }
}
