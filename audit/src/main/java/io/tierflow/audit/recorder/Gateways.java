package io.tierflow.audit.recorder;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The shared connections, and the choice of a gateway that has not failed recently. */
final class Gateways implements AutoCloseable {
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<String> addresses;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final Map<Integer, Long> failureNanos = new ConcurrentHashMap<>();

  private volatile int selectableCount;

  Gateways(List<String> addresses) {
    this.addresses = addresses;
    selectableCount = addresses.size();
    for (int index = 0; index < addresses.size(); index++) {
      channels.add(openChannel(index));
    }
  }

  /** Library retries are off, so that each recorded attempt is sent at most once. */
  ManagedChannel openChannel(int index) {
    return Grpc.newChannelBuilder(addresses.get(index), InsecureChannelCredentials.create())
        .disableRetry()
        .directExecutor()
        .keepAliveTime(10, TimeUnit.SECONDS)
        .keepAliveTimeout(5, TimeUnit.SECONDS)
        .build();
  }

  ManagedChannel getChannel(int index) {
    return channels.get(index);
  }

  /** Limits {@link #selectGateway} to the first {@code count} addresses. */
  void setSelectableCount(int count) {
    selectableCount = count;
  }

  int selectGateway() {
    int index = 0;
    for (int drawCount = 0; drawCount < 8; drawCount++) {
      index = ThreadLocalRandom.current().nextInt(selectableCount);
      Long failedAt = failureNanos.get(index);
      if (failedAt == null || System.nanoTime() - failedAt > AVOIDANCE_NANOS) {
        break;
      }
    }
    return index;
  }

  void reportFailure(int index) {
    Long previous = failureNanos.put(index, System.nanoTime());
    if (previous == null || System.nanoTime() - previous > AVOIDANCE_NANOS / 2) {
      channels.get(index).resetConnectBackoff();
    }
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
