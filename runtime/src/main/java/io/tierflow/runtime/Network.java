package io.tierflow.runtime;

import io.tierflow.protocol.schema.Envelope;

/** Messages between nodes. A message may be lost, delayed or reordered. Thread-safe. */
public interface Network {
  /**
   * Never blocks and never calls a listener before it returns. {@code nodeId} may be the local
   * node. The message is dropped if the peer is unreachable or its send queue is full.
   */
  void send(int nodeId, Envelope envelope);

  /**
   * Sets the HOST:PORT of a peer. Once this node has a cluster id, only the process that listens
   * there is accepted as that peer. Any other peer that connects supplies its own address.
   */
  void setPeerAddress(int nodeId, String address);

  /**
   * As {@link #setPeerAddress}, for an address that the cluster has not recorded. The process that
   * listens there does not replace the peer's process at another address for good.
   */
  default void setUnrecordedPeerAddress(int nodeId, String address) {
    setPeerAddress(nodeId, address);
  }

  /** From now on, peers that have another non-zero cluster id are rejected. */
  void setClusterId(long clusterId);

  /**
   * Returns the fraction of the packets to {@code nodeId} that were retransmitted since the
   * previous call, or 0 on a network without packets. Call it on the listener's loop.
   */
  default double samplePacketLoss(int nodeId) {
    return 0;
  }

  default ProcessVerifier getProcessVerifier() {
    return ProcessVerifier.NONE;
  }

  /** Receives network events. */
  interface Listener {
    void onMessage(int fromNodeId, Envelope envelope);

    /**
     * An established connection to {@code nodeId} ended, so its process has probably terminated and
     * messages in both directions may have been lost. A hint only: a failure without a reset
     * produces none.
     */
    void onConnectionReset(int nodeId);
  }
}
