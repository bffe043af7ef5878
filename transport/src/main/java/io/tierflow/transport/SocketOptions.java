package io.tierflow.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** The TCP settings of connections between nodes. */
final class SocketOptions {
  private static final ChannelOption<Integer> SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  private static final int MIN_RECEIVE_WINDOW_BYTES = 1 << 20;

  /** Replaces a connection whose data is unacknowledged, before its retransmissions back off. */
  private static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 1000;

  private SocketOptions() {}

  static void configureSocket(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 512 << 10));
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 512L << 10);
    // Raising this option grows the receive buffer and, unlike SO_RCVBUF, leaves autotuning on.
    // With the default buffer and a large MTU, the window can fall below one segment and stay there
    // for seconds. See journal/slot-handoff.md.
    channel.config().setOption(SO_RCVLOWAT, MIN_RECEIVE_WINDOW_BYTES);
    channel.config().setOption(SO_RCVLOWAT, 1);
  }
}
