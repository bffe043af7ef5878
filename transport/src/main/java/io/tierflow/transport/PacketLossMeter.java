package io.tierflow.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** Relates the kernel's count of a connection's retransmissions to what was written to it. */
final class PacketLossMeter {
  /** On an idle connection, one retransmission would otherwise count as a total loss. */
  private static final long MIN_PACKET_COUNT = 4;

  private long writeCount;
  private long writtenBytes;
  private long retransmissionCount;

  void recordWrite(int sizeBytes) {
    writeCount++;
    writtenBytes += sizeBytes;
  }

  /** Returns the fraction of the packets that were retransmitted since the previous call. */
  double sampleLoss(Channel channel) {
    EpollTcpInfo info = ((EpollSocketChannel) channel).tcpInfo();
    return computeLoss(info.totalRetrans(), info.sndMss());
  }

  double computeLoss(long totalRetransmissionCount, long segmentBytes) {
    long packetCount = Math.max(writeCount, writtenBytes / Math.max(1, segmentBytes));
    long lostCount = totalRetransmissionCount - retransmissionCount;
    retransmissionCount = totalRetransmissionCount;
    writeCount = 0;
    writtenBytes = 0;
    return Math.min(1, (double) lostCount / (double) Math.max(MIN_PACKET_COUNT, packetCount));
  }
}
