package io.tierflow.audit.faults;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Forwards the TCP connections between nodes, and delays each direction separately. Every ordered
 * pair of nodes has its own loopback address, which identifies the node that dials.
 */
final class LinkProxy implements AutoCloseable {
  /** Bytes wait until the link is healed, as they do in the sender's TCP buffer. */
  static final long CUT = Long.MAX_VALUE;

  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int MAX_QUEUED_CHUNKS = 4096;
  private static final long POLL_MILLIS = 10;

  private record Link(int sourceId, int targetId) {}

  /** A chunk without bytes is the end of the stream. */
  private record Chunk(byte[] bytes, long arrivalNanos) {}

  private final Map<Link, Long> delayMillisByLink = new ConcurrentHashMap<>();
  private final Set<Integer> isolatedIds = ConcurrentHashMap.newKeySet();
  private final List<ServerSocket> listeners = new ArrayList<>();

  static String getProxyHost(int dialerId, int targetId) {
    return "127.1." + dialerId + "." + (targetId + 1);
  }

  /** Forwards {@code port} of the address of this pair to the same port of 127.0.0.1. */
  void openRoute(int dialerId, int targetId, int port) throws IOException {
    ServerSocket listener =
        new ServerSocket(port, 0, InetAddress.ofLiteral(getProxyHost(dialerId, targetId)));
    listeners.add(listener);
    startThread(() -> acceptConnections(listener, new Link(dialerId, targetId)));
  }

  /** Applies to the bytes from {@code sourceId} to {@code targetId}, whichever of them dialed. */
  void setDelay(int sourceId, int targetId, long delayMillis) {
    delayMillisByLink.put(new Link(sourceId, targetId), delayMillis);
  }

  /** Cuts all links from and to the node, or gives them their delays again. */
  void setIsolated(int nodeId, boolean isIsolated) {
    if (isIsolated) {
      isolatedIds.add(nodeId);
    } else {
      isolatedIds.remove(nodeId);
    }
  }

  private long getDelayMillis(Link link) {
    return isolatedIds.contains(link.sourceId()) || isolatedIds.contains(link.targetId())
        ? CUT
        : delayMillisByLink.getOrDefault(link, 0L);
  }

  /** Keeps the cuts. */
  void endDelays() {
    delayMillisByLink.values().removeIf(delayMillis -> delayMillis != CUT);
  }

  void healLinks() {
    isolatedIds.clear();
    delayMillisByLink.clear();
  }

  private void acceptConnections(ServerSocket listener, Link link) {
    while (!listener.isClosed()) {
      Socket dialer = new Socket();
      Socket target = new Socket();
      try {
        dialer = listener.accept();
        target.connect(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), listener.getLocalPort()));
        dialer.setTcpNoDelay(true);
        target.setTcpNoDelay(true);
        forwardBytes(dialer, target, link);
        forwardBytes(
            target,
            dialer,
            new Link(/* sourceId= */ link.targetId(), /* targetId= */ link.sourceId()));
      } catch (IOException exception) {
        closeSockets(dialer, target);
      }
    }
  }

  private void forwardBytes(Socket source, Socket target, Link link) {
    BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNKS);
    Thread reader = startThread(() -> readChunks(source, chunks));
    startThread(() -> {
      try (source;
          target) {
        for (Chunk chunk = chunks.take(); awaitDelay(chunk, link); chunk = chunks.take()) {
          target.getOutputStream().write(chunk.bytes());
        }
      } catch (IOException | InterruptedException exception) {
        reader.interrupt();
      }
    });
  }

  private static void readChunks(Socket source, BlockingQueue<Chunk> chunks) {
    byte[] buffer = new byte[CHUNK_BYTES];
    try {
      int byteCount;
      do {
        byteCount = readBytes(source, buffer);
        chunks.put(new Chunk(Arrays.copyOf(buffer, byteCount), System.nanoTime()));
      } while (byteCount > 0);
    } catch (InterruptedException exception) {
      // The writer has closed both sockets, and takes no further chunk.
    }
  }

  /** Returns 0 at the end of the stream, and after a reset. */
  private static int readBytes(Socket source, byte[] buffer) {
    try {
      return Math.max(0, source.getInputStream().read(buffer));
    } catch (IOException exception) {
      return 0;
    }
  }

  /** Waits until {@code chunk} is due, and returns whether it has bytes. */
  private boolean awaitDelay(Chunk chunk, Link link) throws InterruptedException {
    while (true) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - chunk.arrivalNanos());
      long remainingMillis = getDelayMillis(link) - elapsedMillis;
      if (remainingMillis <= 0) {
        return chunk.bytes().length > 0;
      }
      Thread.sleep(Math.min(remainingMillis, POLL_MILLIS));
    }
  }

  private static Thread startThread(Runnable task) {
    return Thread.ofPlatform().daemon().name("link-proxy").start(task);
  }

  private static void closeSockets(Socket first, Socket second) {
    try (first;
        second) {
      // The statement closes both.
    } catch (IOException exception) {
      System.err.println("Could not close a proxied connection: " + exception);
    }
  }

  @Override
  public void close() throws IOException {
    healLinks();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }
}
