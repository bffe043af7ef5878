package io.tierflow.integration.support;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongSupplier;

/** Forwards a port of 127.0.0.1 to the same port of another loopback address. */
public final class DelayingProxy implements AutoCloseable {
  /** An empty chunk ends the stream. */
  private record Chunk(byte[] bytes, long dueNanos) {}

  private final ServerSocket listener;
  private final InetSocketAddress target;
  private volatile Duration delay = Duration.ZERO;

  public DelayingProxy(int port, String targetHost) throws IOException {
    listener = new ServerSocket(port, 128, InetAddress.getLoopbackAddress());
    target = new InetSocketAddress(targetHost, port);
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Delays what is sent to the target from now on, without reordering it. */
  public void setDelay(Duration newDelay) {
    delay = newDelay;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(client));
      }
    } catch (IOException closed) {
      // The proxy was closed.
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket server = new Socket(target.getAddress(), target.getPort())) {
      Thread.startVirtualThread(() -> copyStream(server, client, () -> 0));
      copyStream(client, server, () -> delay.toNanos());
    } catch (IOException refused) {
      // The client sees its connection end.
    }
  }

  /** Closes {@code destination} when either side has ended. */
  private static void copyStream(Socket source, Socket destination, LongSupplier delayNanos) {
    BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
    Thread.startVirtualThread(() -> readChunks(source, chunks, delayNanos));
    try (destination) {
      destination.setTcpNoDelay(true);
      for (Chunk chunk = chunks.take(); chunk.bytes().length > 0; chunk = chunks.take()) {
        NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        destination.getOutputStream().write(chunk.bytes());
      }
    } catch (IOException | InterruptedException ended) {
      // Closing the destination passes the failure on.
    }
  }

  private static void readChunks(
      Socket source, BlockingQueue<Chunk> chunks, LongSupplier delayNanos) {
    byte[] buffer = new byte[64 * 1024];
    try {
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
        long dueNanos = System.nanoTime() + delayNanos.getAsLong();
        chunks.add(new Chunk(Arrays.copyOf(buffer, count), dueNanos));
      }
    } catch (IOException reset) {
      // A reset ends the stream as a close does.
    }
    chunks.add(new Chunk(new byte[0], 0));
  }
}
