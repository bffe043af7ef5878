package io.tierflow.gateway.connections;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;

/**
 * Makes a listener accept several connections per iteration of its event loop. Netty's epoll
 * transport otherwise accepts one, and an iteration of a busy loop takes several milliseconds. See
 * journal/failover-stall.md.
 */
public final class AcceptBatching {
  /** An accept takes about 1 ms, during which established connections wait. */
  static final int MAX_ACCEPTS_PER_ITERATION = 32;

  private AcceptBatching() {}

  /** Returns the value for a listener's {@code RECVBUF_ALLOCATOR} option. */
  public static RecvByteBufAllocator createAllocator() {
    // The test for more data compares the accepted descriptor with 1, so it always fails.
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
  }
}
